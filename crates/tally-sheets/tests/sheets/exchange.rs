//! The exchange's lane sheets and rosters.

use rust_xlsxwriter::{ExcelDateTime, Format};
use tally_protocol::SigningKey;
use tally_sheets::{CarrierStatus, Errors, LaneOptions, LaneSheet, read_lanes, read_roster};

use crate::fixture::{LANE_HEADER as HEADER, *};

fn read_sheet(bytes: impl AsRef<[u8]>) -> Result<LaneSheet, Errors> {
    read_lanes(bytes.as_ref(), 256, &LaneOptions::default())
}

#[test]
fn unquoted_comma_is_found_although_the_last_cell_is_blank() {
    for rows in [
        "A,x,y,2,400.00,5.00,3,",
        "A,x,y,2,400.00,5.00,3,\nB,x,y,1,400.00,5.00,3,",
        "A,x,y,2,400.00,5.00,3",
        "A,x,y,900.00,5.00,3\nB,x,y,2,400.00,5.00,3",
    ] {
        assert_error_contains(read_sheet(format!("{HEADER},notes\n{rows}")), "extra field");
    }
    assert_error_contains(
        read_sheet(format!("{HEADER},stops\nA,x,y,2,400.00,5.00,3")),
        "extra field",
    );
    assert_errors(
        "lane,miles,price\n007,1,200,\nL3,900,1850",
        &["cell D2: this is an extra field"],
    );
    assert_eq!(
        read_steps("lane,price\n007,1850,\nL3,1900,"),
        Ok(vec![(0, Some(85)), (2, Some(90))])
    );
}

#[test]
fn footnote_is_ignored_but_an_incomplete_lane_is_not() -> TestResult {
    let sheet = read_sheet(format!(
        "{HEADER}\nA,x,y,900,5,3\n,,,,,\nTolls are billed separately.,,,,,"
    ))?;
    assert_eq!(sheet.lanes.len(), 1);
    assert_eq!(
        sheet.warnings,
        ["rows ignored as footnotes: 1, from row 4 on"]
    );
    for rows in [
        "Total,,,900,5,3",
        "\nNotes:\n1. Fuel\n2. Tolls",
        "\nNo fuel, no tolls",
        "\n,,,,,3",
    ] {
        assert_eq!(
            read_sheet(format!("{HEADER}\nA,x,y,900,5,3\n{rows}"))?
                .lanes
                .len(),
            1,
            "{rows}"
        );
    }
    assert_error_contains(
        read_sheet(format!("{HEADER}\nA,x,y,900,5,3\n\nB,x,y")),
        "min_price is blank",
    );
    let errors = read_sheet(format!("{HEADER}\nA,x,y,900,5,3\nSEA - PDX,,,,,"))
        .map_err(|errors| errors.to_string());
    assert_eq!(
        errors,
        Err("cell A3: the row has no other cell; complete it, or delete the row".to_owned())
    );
    Ok(())
}

#[test]
fn lane_with_two_readings_is_refused() {
    for (text, expected) in [
        (
            format!("{HEADER},Status\nA,x,y,900,5,3,Cancelled"),
            "seems to exclude the row",
        ),
        (
            format!("{HEADER}\n1.23457E+11,x,y,900,5,3"),
            "scientific notation",
        ),
        (
            format!("{HEADER} (loads),Carriers needed\nA,x,y,900,5,40,3"),
            "can be the demand column",
        ),
    ] {
        assert_error_contains(read_sheet(text), expected);
    }
}

#[test]
fn workbook_is_read_as_it_is_displayed() -> TestResult {
    let sheet = read_sheet(create_workbook(|sheet| {
        sheet.write_row(
            0,
            0,
            HEADER
                .split(',')
                .chain(["Start", "Hazmat", "Equipment", "Miles"]),
        )?;
        let cells = [
            (42.0, "0000"),
            (0.0, ""),
            (501.0, "00000"),
            (1000.0 / 3.0, "[$CAD] 0.00"),
            (5.0, "0"),
            (1.0, "0"),
        ];
        for ((value, code), index) in cells.into_iter().zip(0..) {
            sheet.write_column_with_format(
                1,
                index,
                [value, value + 1.0],
                &Format::new().set_num_format(code),
            )?;
        }
        sheet.merge_range(1, 1, 2, 1, "Reno", &Format::new())?;
        sheet.write_with_format(
            1,
            6,
            &ExcelDateTime::from_ymd(2027, 3, 4)?,
            &Format::new().set_num_format("m/d/yy"),
        )?;
        sheet
            .write(1, 7, true)?
            .write(1, 8, "Team\ndrivers")?
            .write(1, 9, 7)?
            .set_column_hidden(9)
    })?)?;
    let lane = &sheet.lanes[0];
    assert_eq!(
        [
            &lane.id,
            &lane.destination,
            &lane.min_price.to_string(),
            &lane.currency
        ],
        ["0042", "00501", "333.33", "CAD"]
    );
    assert_eq!(lane.details, ["2027-03-04", "TRUE", "Team drivers"]);
    assert_eq!(sheet.lanes[1].origin, "Reno");
    assert!(sheet.warnings[0].starts_with("column \"Miles\" is hidden"));
    Ok(())
}

#[test]
fn only_known_details_are_published_by_default() -> TestResult {
    let text = format!(
        "{HEADER},Equipment,Rate basis,Target rate,Incumbent,Empty,Currency\nA,x,y,\"$1,850\",2.50,3,Reefer,Flat,1900,Acme,,usd"
    );
    let sheet = read_sheet(&text)?;
    assert_eq!(sheet.detail_names, ["Equipment", "Rate basis"]);
    assert_eq!(
        [
            &sheet.lanes[0].currency,
            &sheet.lanes[0].min_price.to_string()
        ],
        ["USD", "1850.00"]
    );
    assert_eq!(sheet.warnings.len(), 2);
    let is_published = |title: &str| {
        let sheet = read_sheet(format!("{HEADER},{title}\nA,x,y,900,5,3,abc"));
        sheet.map(|sheet| !sheet.detail_names.is_empty())
    };
    for title in [
        "Weight (lbs)",
        "Loads per week",
        "ORIGIN_ZIP",
        "Pickup date",
        "Hazmat?",
    ] {
        assert!(is_published(title)?, "{title}");
    }
    for title in [
        "Notes",
        "Limit",
        "Miles ($)",
        "Volume (Acme)",
        "Origin customer",
        "Per week",
        "Цена",
    ] {
        assert!(!is_published(title)?, "{title}");
    }
    let mut options = LaneOptions {
        published_columns: vec!["target_rate".to_owned()],
        omitted_columns: vec!["equipment".to_owned()],
        ..LaneOptions::default()
    };
    assert_eq!(
        read_lanes(text.as_bytes(), 256, &options)?.lanes[0].details,
        ["Flat", "1900"]
    );
    options.currency = "CAD".parse().ok();
    assert_error_contains(
        read_lanes(text.as_bytes(), 256, &options),
        "currency is USD",
    );
    options.omitted_columns.push("Equipmnet".to_owned());
    assert_error_contains(
        read_lanes(text.as_bytes(), 256, &options),
        "no further column \"Equipmnet\"",
    );
    Ok(())
}

#[test]
fn roster_never_activates_a_suspended_carrier() {
    let [first, second] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]).public_key());
    let read_status = |title: &str, value: &str, second_id: &str| {
        let text =
            format!("Carrier ID,Public Key,{title}\nMC-7,{first},{value}\n{second_id},{second},");
        read_roster(text.as_bytes()).map(|sheet| sheet.entries[0].status)
    };
    assert_eq!(
        read_status("Carrier Status", "Suspended", "MC-8"),
        Ok(CarrierStatus::Suspended)
    );
    assert_eq!(
        read_status("State", "TX", "MC-8"),
        Ok(CarrierStatus::Active)
    );
    for (title, value) in [
        ("State", "Suspended"),
        ("Active?", "N"),
        ("is_blocked", "1"),
        ("IsSuspended", "1"),
        ("Can bid?", "no"),
        ("Compliance", "On hold"),
        ("Notes", "suspended since March"),
    ] {
        assert_error_contains(
            read_status(title, value, "MC-8"),
            &format!("column {title:?}"),
        );
    }
    assert_error_contains(
        read_status("status", "suspended", "mc-7"),
        "already in row 2",
    );
}
