//! Draws each machine's main activity over time, as text or as SVG.

use tally_protocol::api::timings::{Activity, Step};

use super::timeline::{Period, Timeline};
use super::{describe_activity, describe_step, format_offset};

const COLUMN_COUNT: usize = 84;
const LABEL_WIDTH: usize = 10;
/// The character and the colour of each activity.
const STYLES: [(Activity, char, &str); 10] = [
    (Activity::Computing, '█', "#1f5fa8"),
    (Activity::CpuWait, '▒', "#8fbbe8"),
    (Activity::Sending, 's', "#2a9d6f"),
    (Activity::Disk, 'd', "#8a5cb8"),
    (Activity::Waiting, '·', "#e4e4e4"),
    (Activity::Hold, 'h', "#e8cf6a"),
    (Activity::NoQuorum, 'q', "#f0953c"),
    (Activity::CatchingUp, 'u', "#a67c52"),
    (Activity::Paused, 'p', "#e58ab5"),
    (Activity::Down, 'x', "#c0272d"),
];
/// The letter that marks the end of each step. A later one covers an earlier one.
const MARKS: [(Step, char); 3] = [
    (Step::Verifying, 'V'),
    (Step::Closing, 'C'),
    (Step::Decrypting, 'R'),
];

const SVG_CELL_COUNT: usize = 900;
const SVG_MARGIN: usize = 80;
const SVG_ROW_HEIGHT: usize = 18;

fn find_style(activity: Option<Activity>) -> Option<(Activity, char, &'static str)> {
    STYLES.into_iter().find(|style| Some(style.0) == activity)
}

pub struct Plot<'a> {
    pub timelines: &'a [Timeline],
    pub period: Period,
    pub close_time: f64,
}

impl Plot<'_> {
    fn find_cell(&self, time: f64, cell_count: usize) -> Option<usize> {
        let fraction = (time - self.period.start) / (self.period.end - self.period.start);
        (0.0..1.0)
            .contains(&fraction)
            .then_some((fraction * cell_count as f64) as usize)
    }

    fn list_marks(&self, timeline: &Timeline, cell_count: usize) -> Vec<(usize, char)> {
        let find_mark = |(step, letter)| {
            Some((
                self.find_cell(timeline.get_finish_time(step)?, cell_count)?,
                letter,
            ))
        };
        MARKS.into_iter().filter_map(find_mark).collect()
    }

    /// Returns the cells and the labels of at most eight round offsets from the close.
    fn list_ticks(&self, cell_count: usize) -> Vec<(usize, String)> {
        let min_interval = (self.period.end - self.period.start) / 8.0;
        let magnitude = 10_f64.powf(min_interval.log10().floor());
        let mut intervals = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * magnitude);
        let interval = intervals
            .find(|interval| *interval >= min_interval)
            .unwrap_or(10.0 * magnitude);
        let create_tick = |index: i32| {
            let offset = f64::from(index) * interval;
            let label = if index == 0 {
                "close".to_owned()
            } else {
                format_offset(offset)
            };
            Some((self.find_cell(self.close_time + offset, cell_count)?, label))
        };
        (-8..=8).filter_map(create_tick).collect()
    }

    fn describe_marks() -> String {
        let describe = |(step, letter)| format!("{letter} end of {}", describe_step(step));
        [1, 0, 2].map(|index| describe(MARKS[index])).join(", ")
    }

    pub fn draw_text(&self) -> String {
        let (mut text, mut shown) = (" ".repeat(LABEL_WIDTH), Vec::new());
        for (cell, label) in self.list_ticks(COLUMN_COUNT) {
            let padding = (LABEL_WIDTH + cell).saturating_sub(text.chars().count());
            text += &format!("{:padding$}|{label}", "");
        }
        for timeline in self.timelines {
            let cells = timeline.list_cells(&self.period, COLUMN_COUNT);
            let mut row = Vec::from_iter(
                cells
                    .iter()
                    .map(|cell| find_style(*cell).map_or(' ', |style| style.1)),
            );
            for (cell, letter) in self.list_marks(timeline, COLUMN_COUNT) {
                row[cell.min(COLUMN_COUNT - 1)] = letter;
            }
            text += &format!(
                "\n{:LABEL_WIDTH$}{}",
                timeline.get_label(),
                String::from_iter(row).trim_end()
            );
            shown.extend(cells.into_iter().flatten());
        }
        let styles = STYLES.iter().filter(|style| shown.contains(&style.0));
        let legend = styles
            .map(|(activity, symbol, _)| format!("{symbol} {}", describe_activity(*activity)));
        format!(
            "{text}\n\n{}\n{}\n",
            Vec::from_iter(legend).join(", "),
            Self::describe_marks()
        )
    }

    /// The image has no text that a node has sent.
    pub fn draw_svg(&self, title: &str) -> String {
        let get_top = |row: usize| (row + 3) * SVG_ROW_HEIGHT;
        let draw_label = |x: usize, top: usize, label: &str| {
            format!("<text x='{x}' y='{}'>{label}</text>\n", top + 12)
        };
        let draw_box = |x: usize, top: usize, width: usize, colour: &str| {
            format!(
                "<rect x='{x}' y='{top}' width='{width}' height='{}' fill='{colour}'/>\n",
                SVG_ROW_HEIGHT - 3
            )
        };
        let (row_count, mut body) = (self.timelines.len(), draw_label(8, 8, title));
        for (row, timeline) in self.timelines.iter().enumerate() {
            let (top, mut x) = (get_top(row), SVG_MARGIN);
            body += &draw_label(8, top, &timeline.get_label());
            for run in timeline
                .list_cells(&self.period, SVG_CELL_COUNT)
                .chunk_by(PartialEq::eq)
            {
                body.extend(find_style(run[0]).map(|style| draw_box(x, top, run.len(), style.2)));
                x += run.len();
            }
            for (cell, letter) in self.list_marks(timeline, SVG_CELL_COUNT) {
                let x = SVG_MARGIN + cell;
                body += &(draw_box(x, top, 12, "#fff") + &draw_box(x, top, 1, "#000"));
                body += &draw_label(x + 2, top, &letter.to_string());
            }
        }
        for (cell, label) in self.list_ticks(SVG_CELL_COUNT) {
            let (x, top) = (SVG_MARGIN + cell, 2 * SVG_ROW_HEIGHT - 2);
            body += &format!(
                "<path d='M{x} {top}V{}' stroke='#0005'/>\n",
                get_top(row_count)
            );
            body += &draw_label(x + 3, top, &label);
        }
        for (index, (activity, _, colour)) in STYLES.into_iter().enumerate() {
            let (x, top) = (
                SVG_MARGIN + index % 5 * 180,
                get_top(row_count + 1 + index / 5),
            );
            body += &(draw_box(x, top, 15, colour)
                + &draw_label(x + 20, top, describe_activity(activity)));
        }
        body += &draw_label(SVG_MARGIN, get_top(row_count + 3), &Self::describe_marks());
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' width='{}' height='{}' font-family='sans-serif' font-size='12'>\n\
             <rect width='100%' height='100%' fill='#fff'/>\n{body}</svg>\n",
            SVG_CELL_COUNT + 2 * SVG_MARGIN,
            get_top(row_count + 5)
        )
    }
}
