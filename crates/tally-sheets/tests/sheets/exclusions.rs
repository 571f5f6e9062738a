//! Rows that a cell, a subtitle or a note leaves out.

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
#[should_panic(expected = "known issue: an exclusion in another language is not recognized")]
fn known_issue_exclusion_in_another_language_is_refused() {
    assert!(
        read_column("Anbieten", ["ja", "nein"]).is_err(),
        "known issue: an exclusion in another language is not recognized"
    );
}
