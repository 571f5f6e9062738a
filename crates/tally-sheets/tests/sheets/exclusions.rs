//! Rows that a cell, a subtitle or a note leaves out.

use tally_sheets::{LaneOptions, read_lanes};

use crate::fixture::*;

/// Returns the result for two priced rows with `values` under `title`.
fn read_column(title: &str, [first, second]: [&str; 2]) -> Result<usize, tally_sheets::Errors> {
    count_bids(format!(
        "lane;price;{title}\nCHI-DAL;1850;{first}\nATL-MIA;1900;{second}"
    ))
}

#[test]
fn title_decides_about_rows_in_any_wording() {
    for (titles, [kept, excluded]) in [
        (
            &[
                "Include (Y/N)",
                "Include Y/N",
                "Include? [yes/no]",
                "Include yes or no",
                "Include in bid",
                "Bid on this lane?",
                "Submit this week",
                "Incl.",
                "Interested?",
                "Go/No-go",
                "IncludeLane",
                "In this round?",
                "Include - ask dispatch",
            ][..],
            ["Y", "N"],
        ),
        (
            &[
                "Exclude (Y/N)",
                "Skip lane",
                "Do not bid",
                "Don't bid?",
                "No bid Y/N",
                "Leave out",
                "DoNotBid",
                "Mark to skip",
            ],
            ["no", "yes"],
        ),
    ] {
        for title in titles {
            assert_error_contains(
                read_column(title, [kept, excluded]),
                &format!("cell C3: column {title:?} seems to exclude"),
            );
            assert_eq!(read_column(title, [kept; 2]), Ok(2));
        }
    }
    for title in [
        "Fuel included (Y/N)",
        "Include tolls?",
        "Hazmat (Y/N)",
        "Drop trailer",
        "Include (last week)",
    ] {
        assert_eq!(read_column(title, ["Y", "N"]), Ok(2));
    }
    assert_error_contains(
        count_lanes("HEADER,Active (Y/N)\nL1,x,y,900,5,1,N"),
        "cell G2",
    );
    assert_error_contains(
        count_lanes("HEADER,Open for bids\nL1,x,y,900,5,1,N"),
        "cell G2",
    );
    assert_error_contains(
        count_carriers("id,key,On hold (Y/N)\nMC-1,KEY,Y"),
        "cell C2",
    );
    assert_error_contains(
        count_carriers("id,key,status,On hold\nMC-1,KEY,active,Y"),
        "cell D2",
    );
    assert_eq!(
        count_carriers("id,key,status,On hold\nMC-1,KEY,suspended,Y\nMC-2,KEY,active,N"),
        Ok(2)
    );
}

#[test]
fn row_counts_only_if_its_answer_clearly_lets_it() {
    for (title, values) in [
        ("Include", ["x", ""]),
        ("Include", ["✓", "-"]),
        ("Include", ["Yes (team)", "maybe"]),
        ("Include", ["", "No thanks"]),
        ("Skip", ["", "too far"]),
        ("Status", ["Included", "Excluded"]),
        ("Decision", ["yes", "no"]),
        ("Notes", ["fuel not included", "do not bid this week"]),
        ("Notes", ["tolls (excluded)", "No bid - no trucks"]),
    ] {
        assert_error_contains(read_column(title, values), "cell C3");
        assert_eq!(read_column(title, [values[0]; 2]), Ok(2));
    }
    for (title, values) in [
        ("Fuel", ["included", "not included"]),
        ("Included", ["fuel", ""]),
        ("Quote no.", ["Q-17", "18"]),
        ("Bid notes", ["ok", "team drivers"]),
        ("Valid to", ["2027", ""]),
        ("Tolls", ["pass", "pass"]),
    ] {
        assert_eq!(read_column(title, values), Ok(2));
    }
}

#[test]
fn subtitle_applies_in_any_column_and_until_its_opposite() {
    let read_subtitles = |rows: &str| {
        count_bids(format!(
            "Item,lane,price,notes\n1,CHI-DAL,1850\n{rows}\n2,ATL-MIA,1900"
        ))
    };
    for subtitle in [
        "Last week",
        "Prices from last week",
        "Old rates",
        "Our costs",
        "Ignore everything below this line",
        "For reference only",
        "Do not bid",
        "Lanes we are not bidding on:",
        "Southeast (declined)",
    ] {
        for rows in ["TEXT", ",TEXT", ",,,TEXT", ",TEXT\n,Southeast"] {
            assert_error_contains(
                read_subtitles(&rows.replace("TEXT", subtitle)),
                &format!("below the title {subtitle:?}"),
            );
        }
    }
    for rows in [
        "Southeast",
        "Last mile",
        "Last week\nThis week",
        "Do not bid\nLanes to bid",
        "Valid for this week",
    ] {
        assert_eq!(read_subtitles(rows), Ok(2));
    }
    let read_lanes = |subtitle| count_lanes(&format!("Region,HEADER\n{subtitle}\n,L1,x,y,900,5,1"));
    assert_error_contains(read_lanes("Cancelled lanes"), "below the title");
    assert_eq!(read_lanes("Midwest"), Ok(1));
    let read_roster =
        |subtitle| count_carriers(&format!("Company,id,key\n{subtitle}\nAlder,MC-1,KEY"));
    for subtitle in ["Suspended", "Insurance lapsed"] {
        assert_error_contains(read_roster(subtitle), "A2");
    }
    assert_eq!(read_roster("Active carriers"), Ok(1));
}

#[test]
fn note_that_names_a_row_excludes_it() {
    assert_error_contains(
        count_bids("lane,price\nCHI-DAL,1850\n\nDo not bid CHI-DAL"),
        "cell B2",
    );
    assert_error_contains(
        count_lanes("HEADER\nL1,x,y,900,5,1\n\nLane L1 is cancelled"),
        "cell A2",
    );
    assert_error_contains(
        count_carriers("id,key\nMC-1,KEY\n\nNote: MC-1 is on hold"),
        "cell A2",
    );
}

#[test]
fn differing_answers_in_another_language_need_a_known_title() {
    for (title, values) in [
        ("Mitfahren", ["ja", "nein"]),
        ("Mitfahren", ["J", "N"]),
        ("Enviar", ["SÍ", "No"]),
        ("Retenu", ["oui", ""]),
        ("Oferta", ["", "nie"]),
    ] {
        assert_error_contains(read_column(title, values), "cell C1: column");
        assert_eq!(read_column(title, [values[0]; 2]), Ok(2));
        assert_eq!(read_column(&format!("{title} reference"), values), Ok(2));
    }
    for values in [["ja", "nein"], ["x", ""]] {
        assert_error_contains(read_column("Anbieten", values), "cell C3");
    }
    assert_eq!(read_column("Hazmat", ["sí", "no"]), Ok(2));
    assert_eq!(read_column("Dock", ["J", "K"]), Ok(2));
    assert_error_contains(
        count_carriers("id,key,Gesperrt\nMC-1,KEY,ja\nMC-2,KEY,nein"),
        "cell C1",
    );
    assert_eq!(
        count_lanes("HEADER,Gefahrgut\nL1,x,y,900,5,1,ja\nL2,x,z,900,5,1,nein"),
        Ok(2)
    );
}

#[test]
fn title_with_both_answers_is_never_inverted() {
    for title in [
        "Bid / No bid",
        "Bid or not?",
        "Bid - No bid",
        "BidNoBid",
        "Bid/No-bid decision",
        "Include/Exclude (Y/N)",
        "Include/Exclude Y/N",
        "ACCEPT OR DECLINE",
        "Keep vs. remove",
        "Active/Inactive",
    ] {
        assert_eq!(read_column(title, ["Y", "Y"]), Ok(2), "{title}");
        assert_error_contains(read_column(title, ["Y", "N"]), "cell C3");
    }
    for title in [
        "Skip or not",
        "Skip / No bid",
        "Bid cancelled",
        "OK to skip",
    ] {
        assert_eq!(read_column(title, ["N", "N"]), Ok(2), "{title}");
        assert_error_contains(read_column(title, ["N", "Y"]), "cell C3");
    }
    for title in [
        "No bid / Bid",
        "Include-Exclude",
        "Skip unless Y",
        "Mark to skip / no bid",
    ] {
        for flag in ["Y", "N"] {
            assert_error_contains(read_column(title, [flag; 2]), "can include or exclude");
        }
        assert_eq!(read_column(title, ["Include"; 2]), Ok(2), "{title}");
    }
    assert_eq!(read_column("Include/exclude fuel", ["Y", "N"]), Ok(2));
}

#[test]
fn exclusion_is_found_in_any_spelling() {
    for (title, value) in [
        ("Notes", "No - bid"),
        ("Notes", "cancelled do not bid"),
        ("Notes", "Excluded (no team)"),
        ("Notes", "old price"),
        ("Include #", "N"),
        ("Include", "0 trucks"),
        ("Cancelled", "confirmed"),
    ] {
        assert_error_contains(read_column(title, ["", value]), "cell C3");
    }
    for rows in [
        "Notes\nMC-1,KEY,OutOfService",
        "Notes\nMC-1,KEY,D.N.U.",
        "On hold\nMC-1,KEY,confirmed",
        "status,On hold\nMC-1,KEY,active,confirmed",
    ] {
        assert_error_contains(
            count_carriers(&format!("id,key,{rows}")),
            "seems to exclude",
        );
    }
}

fn read_note_rows(rows: &str) -> Result<usize, tally_sheets::Errors> {
    count_bids(format!(
        "lane,price,notes,skip\nCHI-DAL,1850,,\n{rows}\nATL-MIA,1900,,"
    ))
}

#[test]
fn further_line_cell_or_reason_does_not_cancel_an_exclusion() {
    for subtitle in ["Last week", "Do not bid", "Do not bid\nDEN-SEA,,,"] {
        for line in [
            "Updated 1/2/2027",
            "Approved 1/2/2027",
            "Valid from 1/2/2027",
            "Southeast (new)",
            "This week only",
            "Confirmed",
        ] {
            let result = read_note_rows(&format!("{subtitle}\n{line}")).map(|_| line);
            assert_error_contains(result, "below the title");
        }
    }
    for rows in [
        "Southeast,,Do not bid,",
        "Southeast,,Last week,",
        "Do not bid,,no drivers,Joe",
        "Last week\nDo not bid\nLanes to bid",
        "Skip ATL-MIA - no drivers",
        "ATL-MIA cancelled; no drivers",
        "Note: ATL-MIA - removed (no team)",
    ] {
        assert_error_contains(read_note_rows(rows).map(|_| rows), "seems to exclude");
    }
    for separator in ["\n", ",,"] {
        let text = format!("Old prices{separator}Updated 1/2/2027\nlane,price\nCHI-DAL,1850");
        assert_error_contains(count_bids(text), "below the title");
    }
    for rows in [
        "Do not bid\nDEN-SEA,,,\nNew lanes",
        "Last week (do not bid)\nThis week",
        "13,no bid,too far,",
        "Subtotal,1850,2 declined,",
        "Fuel,,not included,",
        "LANE,Price,Notes,Skip",
        "CHI-DAL is our priority; no bid on DEN-SEA",
    ] {
        assert_eq!(read_note_rows(rows), Ok(2), "{rows}");
    }
}

#[test]
fn column_or_note_about_another_subject_excludes_nothing() {
    for (title, values) in [
        ("Exclusions", ["hazmat", ""]),
        ("Backup carrier", ["Acme", ""]),
        ("Rate hold (days)", ["30", "1"]),
        ("Active drivers", ["2", "1"]),
        ("Active tractors", ["3", "1"]),
        ("Bid trucks", ["1", ""]),
        ("Include VAT", ["N", "N"]),
        ("Submitted", ["Y", "N"]),
        ("Drop", ["Y", "N"]),
        ("Notes", ["excl. VAT", "Excl. driver assist"]),
        ("Notes", ["Exclusions: no hazmat", "old price 1800"]),
    ] {
        assert_eq!(read_column(title, values), Ok(2), "{title}");
    }
    for (title, values) in [
        ("Drop lane", ["N", "Y"]),
        ("To be submitted", ["Y", "N"]),
        ("Include in RFP", ["1", "0"]),
        ("Include in RFP", ["1", ""]),
    ] {
        assert_error_contains(read_column(title, values), "cell C3");
    }
    let read_note = |note| count_lanes(&format!("HEADER,Notes\nL1,x,y,900,5,1,{note}"));
    for note in ["Hold at 34F", "Closed on 12/25"] {
        assert_eq!(read_note(note), Ok(1));
    }
    for note in ["On hold 12/25", "Cancelled on 12/25", "Hold for week 10"] {
        assert_error_contains(read_note(note), "cell G2");
    }
}

#[test]
fn subtitle_with_a_condition_is_refused_unless_it_is_a_legend() {
    for text in [
        "Do not bid if no reefer",
        "No bid if fuel rises",
        "\"If no drivers, do not bid\"",
        "Skip if no reefer",
        "Skip unless we have a team",
        "Skip ATL-MIA if no drivers",
    ] {
        assert_error_contains(read_note_rows(text).map(|_| text), "seems to exclude");
    }
    for text in [
        "No bid if blank",
        "No bid if price is 0",
        "No bid if no price",
        "Skip if empty",
        "Enter no bid if not interested",
    ] {
        assert_eq!(read_note_rows(text), Ok(2), "{text}");
    }
}

#[test]
fn freight_term_in_a_title_excludes_nothing() {
    for title in [
        "All in",
        "All-In (Y/N)",
        "Can drop",
        "Exclude holidays",
        "Include Sundays",
        "Active customer",
        "Approved shipper?",
    ] {
        assert_eq!(read_column(title, ["Y", "N"]), Ok(2), "{title}");
    }
    for (title, values) in [
        ("In/Out", ["In", "Out"]),
        ("Can drop lane", ["N", "Y"]),
        ("Cancelled by customer", ["N", "Y"]),
    ] {
        assert_error_contains(read_column(title, values), "cell C3");
    }
    let read_direction = |value| count_lanes(&format!("HEADER,In/Out\nL1,x,y,900,5,1,{value}"));
    assert_eq!(read_direction("Out"), Ok(1));
    assert_error_contains(read_direction("N"), "cell G2");
    assert_error_contains(
        count_carriers("id,key,Active customer\nMC-1,KEY,N"),
        "cell C1",
    );
}

#[test]
fn bracketed_line_directly_below_a_subtitle_does_not_end_it() {
    assert_error_contains(read_note_rows("Last week\n(this week)"), "below the title");
    assert_eq!(read_note_rows("Last week\nDEN-SEA,,,\n(this week)"), Ok(2));
}

#[test]
fn marks_or_answers_on_some_priced_rows_need_a_known_subject() {
    for (title, marks) in [
        ("Mitfahren", ["x", ""]),
        ("Shortlist", ["", "X"]),
        ("Take it?", ["✓", "-"]),
        ("Green light", ["✅", "❌"]),
        ("", ["x", ""]),
        ("Mitfahren", ["Y", "N"]),
        ("Proceed?", ["yes", ""]),
        ("Suppress", ["FALSE", "TRUE"]),
    ] {
        assert_error_contains(read_column(title, marks), "marks only some of the priced");
        assert_eq!(read_column(&format!("{title} reference"), marks), Ok(2));
    }
    for title in ["Bonded", "Backhaul", "Team drivers", "Round trip?", "Drop"] {
        assert_eq!(read_column(title, ["x", ""]), Ok(2), "{title}");
        assert_eq!(read_column(title, ["Y", "N"]), Ok(2), "{title}");
    }
    assert_eq!(read_column("Mitfahren", ["x", "x"]), Ok(2));
    assert_eq!(read_column("Dock", ["X", "B"]), Ok(2));
    assert_eq!(read_column("Rep", ["J", ""]), Ok(2));
    let unpriced = "lane,price,Mitfahren\nCHI-DAL,1850,x\nATL-MIA,,";
    assert_eq!(count_bids(unpriced), Ok(1));
}

#[test]
fn note_in_unknown_words_about_a_lane_or_carrier_gets_a_warning() {
    let list_lane_warnings = |rows: &str, options: &LaneOptions| {
        let text = format!("{LANE_HEADER},Notes\n{rows}");
        let mut warnings = read_lanes(text.as_bytes(), 256, options).unwrap().warnings;
        warnings.retain(|warning| warning.contains("not interpreted"));
        warnings
    };
    let rows = "L1,x,y,900,5,1,over my dead body\n,,,,,,Wishful thinking\nL2,x,z,900,5,1,";
    assert_eq!(
        list_lane_warnings(rows, &LaneOptions::default()),
        [
            "cell G3: \"Wishful thinking\" is not interpreted, so the lanes below it are offered regardless of it",
            "cell G2: \"over my dead body\" is not interpreted, so lane \"L1\" is offered regardless of it"
        ]
    );
    let rows = String::from_iter((0..25).map(|id| format!("L{id},x,y,900,5,1,gate {id}b\n")));
    let warnings = list_lane_warnings(&rows, &LaneOptions::default());
    assert_eq!(
        warnings[20..],
        ["further texts that are not interpreted: 5"]
    );
    let options = LaneOptions {
        omitted_columns: vec!["Notes".to_owned()],
        ..LaneOptions::default()
    };
    assert_eq!(list_lane_warnings(&rows, &options), [""; 0]);

    let key = crate::fixture::create_carrier("MC-1").public_key;
    let list_roster_warnings = |status| {
        let text = format!("id,key,status,Contact,Notes\nMC-1,{key},{status},Ann,decided against");
        let sheet = tally_sheets::read_roster_sheet(text.as_bytes());
        sheet.unwrap().warnings
    };
    assert_eq!(
        list_roster_warnings(""),
        [
            "cell E2: \"decided against\" is not interpreted, so carrier \"MC-1\" is active regardless of it"
        ]
    );
    assert_eq!(list_roster_warnings("active"), [""; 0]);
}

#[test]
fn marks_or_answers_on_some_lanes_need_a_known_subject_or_an_option() {
    let create_sheet = |title: &str, [first, second]: [&str; 2]| {
        format!("{LANE_HEADER},{title}\nL1,x,y,900,5,1,{first}\nL2,x,z,900,5,1,{second}")
    };
    for (title, marks) in [
        ("Live", ["Y", "N"]),
        ("Ausschreiben", ["ja", "nein"]),
        ("Shortlist", ["x", ""]),
        ("Suppress", ["0", "1"]),
    ] {
        let sheet = create_sheet(title, marks);
        assert_error_contains(count_lanes(&sheet), "cell G1: this column marks only some");
        let reference = create_sheet(&format!("{title} reference"), marks);
        assert_eq!(count_lanes(&reference), Ok(2));
        let (mut publishing, mut omitting) = <(LaneOptions, LaneOptions)>::default();
        publishing.published_columns.push(title.to_owned());
        omitting.omitted_columns.push(title.to_owned());
        for options in [publishing, omitting] {
            assert!(read_lanes(sheet.as_bytes(), 256, &options).is_ok());
        }
    }
    for title in [
        "Hazmat",
        "Backhaul",
        "Incumbent",
        "High value",
        "Floor loaded",
        "Loads",
        "Temperature",
    ] {
        assert_eq!(count_lanes(&create_sheet(title, ["1", "0"])), Ok(2));
    }
    assert_eq!(count_lanes(&create_sheet("Live", ["Y", "Y"])), Ok(2));
}

#[test]
fn marks_or_answers_on_some_carriers_need_a_known_subject_or_a_status() {
    let read_roster = |title: &str, [first, second]: [&str; 2]| {
        count_carriers(&format!(
            "id,key,{title}\nMC-1,KEY,{first}\nMC-2,KEY,{second}"
        ))
    };
    for (title, marks) in [("Vetted", ["Y", "N"]), ("Do not invite", ["", "x"])] {
        assert_error_contains(read_roster(title, marks), "cell C1: this column marks only");
        assert_eq!(read_roster(&format!("{title} reference"), marks), Ok(2));
    }
    assert_eq!(
        read_roster("Vetted,status", ["Y,active", "N,active"]),
        Ok(2)
    );
    assert!(read_roster("Vetted,status", ["Y,active", "N,"]).is_err());
    for title in [
        "Hazmat",
        "SmartWay",
        "Owner operator",
        "Woman owned",
        "W9",
        "C-TPAT",
        "Quick pay",
    ] {
        assert_eq!(read_roster(title, ["Y", "N"]), Ok(2), "{title}");
    }
}

#[test]
fn priced_row_that_is_marked_as_a_decoy_is_refused() {
    for template in [
        "lane,price,Decoy\nCHI-DAL,1850,N\nATL-MIA,PRICE,Y",
        "lane,price,Notes\nCHI-DAL,1850,\nATL-MIA,PRICE,decoy",
        "lane,price,Kind\nCHI-DAL,1850,real\nATL-MIA,PRICE,Decoy bid",
        "lane,price\nDecoys\nATL-MIA,PRICE\nReal bids\nCHI-DAL,1850",
    ] {
        let read_price = |price| count_bids(template.replace("PRICE", price));
        assert_error_contains(read_price("1500").map(|_| template), "seems to exclude");
        assert_eq!(read_price("decoy"), Ok(2), "{template}");
    }
    assert_error_contains(count_bids("lane,price,Include\nCHI-DAL,decoy,N"), "cell C2");
}

#[test]
fn exclusion_can_name_only_a_period_or_start_with_its_source() {
    assert_error_contains(read_note_rows("Not this week"), "below the title");
    for note in [
        "not this round",
        "Per Mike do not bid",
        "as per dispatch skip",
    ] {
        assert_error_contains(read_column("Notes", ["", note]).map(|_| note), "cell C3");
    }
    assert_eq!(
        read_column("Notes", ["Per Mike bid", "per diem not included"]),
        Ok(2)
    );
}

#[test]
fn exclusion_is_found_among_further_words() {
    for text in [
        "just a decoy",
        "decoy price",
        "skip if no reefer",
        "Joe says skip",
        "probably better to skip for now",
        "we are not going to bid here",
        "boss said don't quote it",
        "no bid unless we get a backhaul",
        "withdrawn after the call with Ann",
        "please disregard the rate",
        "cannot cover in March",
        "on hold if the truck is sold",
        "can't do this lane",
        "not this one",
        "remove before sending",
        "placeholder price",
    ] {
        assert_error_contains(read_column("Notes", ["", text]).map(|_| text), "cell C3");
        assert_error_contains(read_note_rows(text).map(|_| text), "below the title");
    }
    for text in [
        "not a decoy",
        "don't skip",
        "drivers skip the scale house",
        "skip tolls via I-80",
        "no bid last week",
        "no minimum bid",
        "Per Mike do not bid below 1500",
        "don't quote less than $1700",
        "TONU 150 if cancelled",
        "cannot cover weekends",
        "hold at 34F if produce",
        "don't lose this one",
        "no deadhead on this lane",
        "call Skip",
        "does not cover empty miles",
        "cannot haul over 44000 lbs",
        "not interested in backhauls",
    ] {
        assert_eq!(read_column("Notes", ["", text]), Ok(2), "{text}");
    }
    assert_eq!(read_column("Contact", ["Skip Miller", ""]), Ok(2));
    assert_error_contains(
        count_lanes("HEADER,Notes\nL1,x,y,900,5,1,Ann said not to publish before Monday"),
        "cell G2",
    );
    assert_error_contains(
        count_carriers("id,key,Notes\nMC-1,KEY,safety says do not use them again"),
        "cell C2",
    );
}

#[test]
fn heading_that_names_bids_and_decoys_excludes_nothing() {
    for text in ["Bids and decoys", "Prices & decoys", "Bids, with decoys"] {
        let title = format!("{text}\nlane;price\nCHI-DAL;1850");
        assert_eq!(count_bids(title), Ok(1), "{text}");
        let subtitle = format!("lane;price\n{text}\nCHI-DAL;1850");
        assert_eq!(count_bids(subtitle), Ok(1), "{text}");
    }
}

#[test]
fn subtitle_that_denies_or_defers_needs_a_known_subject() {
    for text in [
        "Not for submission",
        "No thanks",
        "Nicht anbieten",
        "FYI only",
        "Pending approval",
        "Two weeks ago",
        "Out of scope",
    ] {
        assert_error_contains(read_note_rows(text).map(|_| text), "below the title");
    }
    for text in ["No touch freight", "Not hazmat", "Non-stop", "Information"] {
        assert_eq!(read_note_rows(text), Ok(2), "{text}");
    }
}

#[test]
fn lowest_price_in_a_note_is_harmless_only_if_the_row_meets_it() {
    for text in [
        "Do not bid lanes under 250 miles",
        "Do not bid under 500 miles",
        "No bid margin under 5%",
        "Do not bid below 2000",
        "don't quote less than $2,000",
    ] {
        assert_error_contains(read_column("Notes", ["", text]).map(|_| text), "cell C3");
    }
    assert_error_contains(
        read_note_rows("Not bidding under 300 miles"),
        "below the title",
    );
    assert_eq!(
        read_column("Notes", ["Do not bid lower", "Do not bid below 1,900."]),
        Ok(2)
    );
}

#[test]
fn generic_word_or_undecided_answer_does_not_hide_a_selection() {
    for (title, values) in [
        ("Approved by manager", ["Y", "N"]),
        ("Take this load", ["x", ""]),
        ("Enter in portal", ["Y", "N"]),
        ("Worth the pay", ["Y", "N"]),
        ("Good value", ["Y", "N"]),
        ("Too small", ["", "x"]),
        ("Below floor", ["", "x"]),
        ("Margin OK", ["Y", "N"]),
        ("Keep in or take out", ["Y", "N"]),
        ("Send via portal", ["Y", "N"]),
        ("Shortlist", ["Yes", "Maybe"]),
        ("Shortlist", ["1", "0"]),
    ] {
        assert_error_contains(read_column(title, values), "marks only some of the priced");
    }
    for (title, values) in [
        ("Live load OK", ["Y", "N"]),
        ("Stops", ["1", "0"]),
        ("Dock", ["1", ""]),
        ("Start", ["TBD", ""]),
    ] {
        assert_eq!(read_column(title, values), Ok(2), "{title}");
    }
}

#[test]
fn ordinary_text_that_resembles_an_exclusion_or_a_split_price_is_read() {
    for text in [
        "Can't do better than this",
        "Didn't win this one",
        "Never bid this one before",
        "No service on Mondays",
        "Cannot cover all 5 loads",
        "per Skip",
        "Won't go below this",
    ] {
        assert_eq!(read_column("Notes", ["", text]), Ok(2), "{text}");
    }
    for text in ["NE region", "No. California", "No double brokering"] {
        assert_eq!(read_note_rows(text), Ok(2), "{text}");
    }
    for text in [
        "lane,price,Detention\nCHI-DAL,1850,75\nATL-MIA,1900,75",
        "lane,price,Week\nCHI-DAL,1850,02\nATL-MIA,1900,02",
        "Rates are per load, not per mile\nlane;price\nCHI-DAL;1,850\nATL-MIA;1900",
        "RPM Logistics\nlane;price\nCHI-DAL;1,850\nATL-MIA;1900",
    ] {
        assert_eq!(count_bids(text), Ok(2), "{text}");
    }
    for template in [
        "HEADER,No. of bids\nL1,x,y,900,5,1,4",
        "HEADER,Notes\nL1,x,y,900,5,1,Never tendered before",
        "HEADER\nL1,x,y,900,5,1\nTotal,All,All,,,4",
        "Freight Exchange,Weekly tender,Week,2\nHEADER\nL1,x,y,900,5,1",
    ] {
        assert_eq!(count_lanes(template), Ok(1), "{template}");
    }
}

#[test]
fn command_excludes_its_row_whatever_its_reason_mentions() {
    for text in [
        "do not bid same as last week",
        "don't bid this week lost money last time",
        "no driver do not bid",
        "lost money last time don't quote",
        "skip this week no drivers",
        "skip no reefer",
        "no driver no bid",
        "no bid lost money last time",
        "no drivers skip this one",
        "please skip no driver",
        "do not quote lost money last week",
        "since no driver do not bid",
        "declined same as last week",
        "don't quote this week no driver",
        "DNB no driver",
        "skip tolls too high",
        "decoy like last week",
        "no bid same as last week",
        "not bidding lost it last time",
        "won't bid drivers hate it",
    ] {
        assert_error_contains(read_column("Notes", ["", text]).map(|_| text), "cell C3");
    }
    for text in [
        "skipped last week",
        "decoy last week",
        "did not bid last week",
        "skip last stop",
        "no bid last week try again",
        "skipped last week bid again",
        "won't haul hazmat too risky",
        "won't haul on Sundays",
        "do not quote for weekends",
        "skip the scale house",
        "do not send invoices by email",
        "disregard the old fuel surcharge",
    ] {
        assert_eq!(read_column("Notes", ["", text]), Ok(2), "{text}");
    }
    assert_error_contains(
        read_note_rows("Do not bid these like last week"),
        "below the title",
    );
    assert_error_contains(
        count_bids("lane,price\nCHI-DAL,1850\nCHI-DAL do not bid same as last week"),
        "subject to the note",
    );
    for text in ["do not publish same as last week", "withdrawn last week"] {
        let result = count_lanes(&format!("HEADER,Notes\nL1,x,y,900,5,1,{text}"));
        assert_error_contains(result.map(|_| text), "cell G2");
    }
    for text in [
        "do not use fax",
        "do not use for hazmat",
        "they don't use factoring",
        "don't use old address",
    ] {
        assert_eq!(
            count_carriers(&format!("id,key,Notes\nMC-1,KEY,{text}")),
            Ok(1)
        );
    }
    for text in [
        "DNU last load stolen",
        "do not use stolen MC number",
        "do not use phone disconnected",
        "do not use driver issues",
    ] {
        let result = count_carriers(&format!("id,key,Notes\nMC-1,KEY,{text}"));
        assert_error_contains(result.map(|_| text), "cell C2");
    }
}

#[test]
fn other_values_do_not_hide_a_column_of_answers() {
    let read_values = |title, [first, second, third]: [&str; 3]| {
        count_bids(format!(
            "lane;price;{title}\nCHI-DAL;1850;{first}\nATL-MIA;1900;{second}\nDEN-SEA;2000;{third}"
        ))
    };
    for values in [
        ["Yes", "No", "Yes - if reload"],
        ["Yes", "No", "ask Joe"],
        ["Yes", "", "Yes - if reload"],
        ["yes", "no", "maybe?"],
        ["Bid", "No", "Bid"],
        ["OK", "NO", "OK"],
        ["Go", "No go", "Go"],
        ["Keep", "Drop", "Keep"],
        ["Y", "No.", "Y"],
        ["in", "out", "in"],
        ["T", "F", "T"],
        ["*", "", "*"],
        ["OK", "", "OK"],
        ["Yes", "No - no driver", "Yes"],
        ["Yes", "Pass", "Yes"],
        ["✓", "x", "✓"],
        ["1", "", "1"],
    ] {
        let result = read_values("Pick", values).map(|_| values);
        assert_error_contains(result, "marks only some of the priced");
    }
    for (title, values) in [
        ("Heading", ["N", "S", "N"]),
        ("State", ["OK", "OK", "TX"]),
        ("Type", ["Drop", "Live", "Drop"]),
        ("Type", ["Drop", "", "Drop"]),
        ("Type", ["V", "F", "R"]),
        ("Direction", ["in", "out", "in"]),
        ("Slot", ["0", "1", "2"]),
        ("Start", ["M", "T", "F"]),
        ("Leg", ["In", "Out", "In"]),
        ("State", ["OK", "", "OK"]),
        ("Margin", ["OK", "", "OK"]),
        ("", ["*", "", ""]),
    ] {
        assert_eq!(read_values(title, values), Ok(3), "{values:?}");
    }
    let indexed = ",lane,price\n0,CHI-DAL,1850.0\n1,ATL-MIA,1900.0";
    assert_eq!(count_bids(indexed), Ok(2));
    assert!(count_bids(format!("{indexed}\n1,DEN-SEA,2000.0")).is_err());
    assert!(read_column("Opt in / opt out", ["Y", "N"]).is_err());
    let directions = "HEADER,In/Out\nL1,x,y,900,5,1,In\nL2,x,z,900,5,1,Out";
    assert_eq!(count_lanes(directions), Ok(2));
}

#[test]
fn id_that_is_commented_out_is_refused_in_any_column() {
    for result in [
        count_lanes(",HEADER\n,L1,x,y,900,5,1\n,#L2,x,z,900,5,1"),
        count_lanes("Notes,HEADER\na,L1,x,y,900,5,1\nb,//L2,x,z,900,5,1"),
        count_carriers("name,id,key\nAcme,MC-1,KEY\nBolt,# MC-2,KEY"),
    ] {
        assert_error_contains(result, "cell B3: the row seems to be commented out");
    }
    assert_eq!(
        count_carriers("name,id,key\nAcme,#A1,KEY\nBolt,#A2,KEY"),
        Ok(2)
    );
}

#[test]
#[should_panic(expected = "known issue: a harmless column is refused")]
fn known_issue_column_that_resembles_a_correction_or_marks_is_read() {
    let results = [
        count_bids("lane,price,Latest DAT\nCHI-DAL,1850,1800\nATL-MIA,1900,1950"),
        count_bids("lane,price,Drops\nCHI-DAL,1850,1\nATL-MIA,1900,"),
    ];
    assert!(
        results.contains(&Ok(2)),
        "known issue: a harmless column is refused"
    );
}

#[test]
fn row_that_is_commented_out_is_refused() {
    let read_ids = |first: &str, second: &str| {
        let lanes = format!("HEADER\n{first},x,y,900,5,1\n{second},x,z,900,5,1");
        let roster = format!("id,key,status\n{first},KEY,active\n{second},KEY,active");
        [count_lanes(&lanes), count_carriers(&roster)]
    };
    for (first, second) in [
        ("MC-1", "# MC-4"),
        ("MC-1", "#MC-4"),
        ("MC-1", "// MC-4"),
        ("1001", "#1002"),
    ] {
        for result in read_ids(first, second) {
            assert_error_contains(result, "cell A3: the row seems to be commented out");
        }
    }
    for (first, second) in [
        ("#1001", "#1002"),
        ("#A1", "#A2"),
        ("MC-1", "#1002"),
        ("MC #1", "MC #2"),
    ] {
        assert_eq!(read_ids(first, second), [Ok(2), Ok(2)], "{second}");
    }
    assert_eq!(count_carriers("id,key,status\n#MC-4,KEY,suspended"), Ok(1));
    for result in [
        count_bids("region,lane,price\nWest,CHI-DAL,1850\n# East,ATL-MIA,1900"),
        count_lanes("Notes,HEADER\nrush,L1,x,y,900,5,1\n// rush,L2,x,z,900,5,1"),
        count_carriers("name,id,key\nAcme,MC-1,KEY\n# Bolt,MC-2,KEY"),
    ] {
        assert_error_contains(result, "cell A3: the row seems to be commented out");
    }
    for first in ["#1", "#N/A"] {
        let rows = format!("item,lane,price\n{first},CHI-DAL,1850\n,ATL-MIA,1900");
        assert_eq!(count_bids(rows), Ok(2), "{first}");
    }
    let footnote = "HEADER\nL1,x,y,900,5,1\n# Exported by the planning system";
    assert_eq!(count_lanes(footnote), Ok(1));
}

#[test]
fn lane_that_has_expired_or_takes_no_bids_is_refused() {
    for (title, [first, second]) in [
        ("Status", ["Open", "Expired"]),
        ("Accepting bids", ["Y", "N"]),
    ] {
        let rows = format!("HEADER,{title}\nL1,x,y,900,5,1,{first}\nL2,x,z,900,5,1,{second}");
        assert_error_contains(count_lanes(&rows), "cell G");
    }
    let note = "HEADER,Notes\nL1,x,y,900,5,1,contract expired in May";
    assert_eq!(count_lanes(note), Ok(1));
}
