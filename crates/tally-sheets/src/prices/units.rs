//! The units that a carrier offers on a lane with `max_units`, in a sheet or as typed text.

use std::collections::HashMap;

use tally_protocol::{Lane, LaneIndex, Manifest, UnitSteps};

use super::{Offer, OfferError, PRICE, parse_offer};
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::words::{is_listed, split_words};
use crate::{Column, DecimalSeparator, Row, SheetError};

pub(crate) const UNITS: Column = Column::optional(
    "units",
    &[
        "units offered",
        "offered units",
        "capacity",
        "capacity per week",
        "weekly capacity",
        "loads",
        "loads per week",
        "weekly loads",
        "trucks",
        "trucks per week",
        "quantity",
        "qty",
    ],
);

/// The words that may follow a number of units, or be in a title's note: `3 loads/week`.
const UNIT_WORDS: &str = "unit units load loads truck trucks per a week wk weekly";

fn has_only_unit_words(text: &str) -> bool {
    split_words(text).all(|word| is_listed(word, UNIT_WORDS))
}

/// Returns whether the column states the units of its rows. `Capacity (lbs)` does not.
pub(super) fn is_units_title(header: &Header) -> bool {
    let note = header.title.split_once(['(', '[']);
    UNITS.is_named_by(header)
        && !header.is_reference()
        && note.is_none_or(|(_, note)| has_only_unit_words(note))
}

/// A cell with a row's number of units.
#[derive(Clone, Copy)]
pub(super) struct StatedUnits {
    count: u32,
    column_index: u32,
}

/// Reads `cell`, which is under `title`. It must agree with an `earlier` such cell of `row`.
pub(super) fn parse_units(
    row: Row,
    title: &str,
    cell: &Cell,
    earlier: Option<StatedUnits>,
) -> Result<StatedUnits, SheetError> {
    let column_index = cell.column_index;
    let create_error = |message| SheetError::at_cell(row.number(), column_index, message);
    let parse_text = |text: &str| {
        let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
        let (digits, rest) = text.split_at(digit_count);
        let is_whole = [".0", ",0", ".00", ",00"].contains(&rest)
            || !rest.starts_with(['+', '-']) && has_only_unit_words(rest);
        digits.parse().ok().filter(|_| is_whole)
    };
    let count = match cell.content {
        _ if cell.is_merged_up => {
            return Err(create_error(format!(
                "column {title:?} is merged with the cell above, so it may be for each row or for all together; unmerge the cells"
            )));
        }
        Content::Number(value, _) => (value.fract() == 0.0).then_some(value as u32),
        _ => cell.as_text().and_then(parse_text),
    };
    match (count, earlier) {
        (None, _) => Err(create_error(format!(
            "column {title:?} does not have a whole number of units such as 3; a blank means 1"
        ))),
        (Some(count), Some(earlier)) if earlier.count != count => Err(create_error(format!(
            "column {title:?} has {count} units, but an earlier column has {}; keep one of them",
            earlier.count
        ))),
        (Some(count), _) => Ok(StatedUnits {
            count,
            column_index,
        }),
    }
}

/// Why an offer does not fit its lane, or the lane's other offers.
enum Conflict {
    Price(String),
    Units(String),
}

/// Adds up each lane's offers.
#[derive(Default)]
pub(super) struct UnitCounter(HashMap<LaneIndex, Vec<Offer>>);

impl UnitCounter {
    fn add_offer(&mut self, terms: &Lane, offer: Offer, units: u32) -> Result<Offer, Conflict> {
        let (id, max_units) = (&terms.id, terms.max_units);
        if max_units.is_one() && units == 1 {
            // Whoever calls this has checked that such a lane has one price.
            return Ok(offer);
        }
        let earlier = self.0.entry(offer.lane).or_default();
        if earlier
            .iter()
            .any(|other| other.price.and(offer.price).is_none())
        {
            let message = format!("lane {id:?} has a decoy and another entry; keep one of them");
            return Err(Conflict::Price(message));
        } else if earlier.iter().any(|other| other.price == offer.price) {
            return Err(Conflict::Price(format!(
                "lane {id:?} has this price twice; state it once, with all of its units"
            )));
        }
        let total = (earlier.iter()).fold(units, |sum, each| sum.saturating_add(each.units.into()));
        if total > max_units.get().into() {
            return Err(Conflict::Units(format!(
                "that makes {total} units on lane {id:?}, but its max_units is {max_units}"
            )));
        }
        let units = units as u8;
        earlier.push(Offer { units, ..offer });
        Ok(Offer { units, ..offer })
    }

    /// Returns the `offer` of `row` with its `stated` units.
    pub fn add_row(
        &mut self,
        row: Row,
        terms: &Lane,
        offer: Offer,
        stated: Option<StatedUnits>,
    ) -> Result<Offer, SheetError> {
        let result = self.add_offer(terms, offer, stated.map_or(1, |stated| stated.count));
        result.map_err(|conflict| match (conflict, stated) {
            (Conflict::Units(message), Some(stated)) => {
                SheetError::at_cell(row.number(), stated.column_index, message)
            }
            (Conflict::Units(message) | Conflict::Price(message), _) => {
                row.create_error(PRICE, message)
            }
        })
    }
}

/// Checks that the `offers` of one lane, each with its `units`, fit together and fit `terms`.
pub fn check_units(terms: &Lane, offers: &[Offer]) -> Result<(), OfferError> {
    let fail = |message| Err(OfferError::Units(message));
    if terms.max_units.is_one() && offers.len() > 1 {
        return fail(format!(
            "lane {:?} has no max_units, so it takes one price",
            terms.id
        ));
    }
    let mut counter = UnitCounter::default();
    for offer in offers {
        if offer.units == 0 || (offer.price.is_none() && offer.units > 1) {
            return fail("a price needs at least 1 unit, and a decoy has no units".to_owned());
        }
        if let Err(Conflict::Price(message) | Conflict::Units(message)) =
            counter.add_offer(terms, *offer, offer.units.into())
        {
            return fail(message);
        }
    }
    Ok(())
}

/// Does [`parse_offer`] for text that may also have units and several prices: `2 x 1850 + 1900`.
pub fn parse_offers(
    manifest: &Manifest,
    lane: LaneIndex,
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<Vec<Offer>, OfferError> {
    let Some(terms) = (manifest.get_lane(lane)).filter(|terms| !terms.max_units.is_one()) else {
        return Ok(Vec::from_iter(parse_offer(
            manifest, lane, text, separator,
        )?));
    };
    if parse_offer(manifest, lane, text, separator) == Ok(None) {
        return Ok(Vec::new());
    }
    let parse_term = |term: &str| {
        let fail = || {
            let term = term.trim();
            OfferError::Units(format!(
                "{term:?} is not units and a price such as 2 x 1850"
            ))
        };
        // A currency such as MXN has an x too.
        let (units, price) = match term.split_once(['x', 'X', '×', '@']) {
            Some((count, price)) if !count.contains(char::is_alphabetic) => {
                (count.trim().parse().map_err(|_| fail())?, price)
            }
            _ => (1, term),
        };
        let offer = parse_offer(manifest, lane, price, separator)?.ok_or_else(fail)?;
        Ok(Offer { units, ..offer })
    };
    let offers = text
        .split('+')
        .map(parse_term)
        .collect::<Result<Vec<_>, OfferError>>()?;
    check_units(terms, &offers)?;
    Ok(offers)
}

/// Returns the steps of each lane's units, in the order of the lanes' first offers.
///
/// # Panics
/// If a lane has more units than any valid manifest allows.
pub fn group_offers(offers: &[Offer]) -> Vec<(LaneIndex, UnitSteps)> {
    let (mut lanes, mut indices) = (Vec::<(LaneIndex, Vec<u16>)>::new(), HashMap::new());
    for offer in offers {
        let index = *indices.entry(offer.lane).or_insert(lanes.len());
        if index == lanes.len() {
            lanes.push((offer.lane, Vec::new()));
        }
        let steps = std::iter::repeat_n(offer.step, offer.units.into());
        lanes[index].1.extend(steps.flatten());
    }
    let sort_steps = |(lane, steps)| (lane, UnitSteps::new(steps).expect("the units are checked"));
    lanes.into_iter().map(sort_steps).collect()
}
