use tokio::sync::oneshot::error::TryRecvError;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_table() -> (Table, Instant) {
    let config = ApiConfig {
        max_connections: 4,
        max_connections_per_address: 3,
        max_buffered_bytes: 1000,
        ..ApiConfig::default()
    };
    (Table::new(config, HttpMetrics::default()), Instant::now())
}

fn connect(table: &mut Table, host: u8, now: Instant) -> Option<(ConnectionId, Eviction)> {
    table.admit([192, 0, 2, host].into(), false, now)
}

fn is_evicted((_, eviction): &mut (ConnectionId, Eviction)) -> bool {
    eviction.try_recv() == Err(TryRecvError::Closed)
}

#[test]
fn address_at_its_limit_replaces_only_its_idlest_connection() {
    let (mut table, start) = create_table();
    let mut own = [(); 3].map(|()| connect(&mut table, 1, start).unwrap());
    assert!(connect(&mut table, 1, start).is_none());
    for index in [0, 2] {
        table.charge_work(own[index].0, Duration::ZERO, start + SECOND);
    }
    assert!(connect(&mut table, 1, start + SECOND).is_some());
    assert_eq!(own.each_mut().map(is_evicted), [false, true, false]);
}

#[test]
fn full_server_evicts_from_the_address_with_the_most_connections() {
    let (mut table, start) = create_table();
    let mut idle = connect(&mut table, 1, start).unwrap();
    let now = start + 10 * SECOND;
    let mut busy = [(); 3].map(|()| connect(&mut table, 2, now).unwrap());
    assert!(connect(&mut table, 3, now).is_some());
    assert!(!is_evicted(&mut idle));
    assert_eq!(
        busy.iter_mut().map(is_evicted).filter(|flag| *flag).count(),
        1
    );
}

#[test]
fn full_budget_evicts_the_longest_holder_even_of_the_same_address() {
    let (mut table, start) = create_table();
    let [mut stalled, mut active, new] = [(); 3].map(|()| connect(&mut table, 1, start).unwrap());
    assert!(table.reserve(stalled.0, 300, start));
    assert!(table.reserve(active.0, 700, start + 9 * SECOND));
    let now = start + 10 * SECOND;
    assert!(!table.reserve(stalled.0, 100, now));
    assert!(table.reserve(new.0, 100, now));
    assert!(is_evicted(&mut stalled) && !is_evicted(&mut active));
    assert!(!table.reserve(stalled.0, 1, now));
}

#[test]
fn slow_upload_is_safe_from_an_address_that_holds_more() {
    let (mut table, start) = create_table();
    let [mut slow, flood] = [1, 2].map(|host| connect(&mut table, host, start).unwrap());
    assert!(table.reserve(slow.0, 400, start));
    let now = start + 60 * SECOND;
    assert!(table.reserve(flood.0, 600, now));
    assert!(!table.reserve(flood.0, 1, now));
    assert!(!is_evicted(&mut slow));
}

#[test]
fn bytes_of_closed_connections_count_until_they_are_released() {
    let (mut table, now) = create_table();
    let [closed, open] = [1, 2].map(|host| connect(&mut table, host, now).unwrap().0);
    assert!(table.reserve(closed, 1000, now));
    table.remove(closed);
    assert!(table.reserve(open, 500, now));
    assert!(!table.reserve(open, 1, now));
    table.release(closed, 1000, now);
    assert!(table.reserve(open, 500, now));
}

#[test]
fn address_beyond_its_share_of_work_pauses_even_after_reconnecting() {
    let (mut table, now) = create_table();
    let (id, _) = connect(&mut table, 1, now).unwrap();
    assert_eq!(table.charge_work(id, SECOND / 5, now), Duration::ZERO);
    table.remove(id);
    let [same, other] = [1, 2].map(|host| connect(&mut table, host, now).unwrap().0);
    assert_eq!(table.charge_work(same, SECOND / 10, now), SECOND);
    assert_eq!(table.charge_work(other, SECOND / 10, now), Duration::ZERO);
    let (proxy, _) = table.admit([192, 0, 2, 3].into(), true, now).unwrap();
    assert_eq!(table.charge_work(proxy, 60 * SECOND, now), Duration::ZERO);
}

#[test]
fn closed_connections_of_one_address_leave_room_for_others() {
    let (mut table, now) = create_table();
    table.metrics.service.record_idle(now);
    for _ in 0..15 {
        let (id, _) = connect(&mut table, 1, now).unwrap();
        table.reserve(id, 100, now);
        table.remove(id);
    }
    let (other, _) = connect(&mut table, 2, now).unwrap();
    assert!(table.reserve(other, 250, now));
    assert!(table.metrics.service.is_serving(now));
}

#[test]
fn load_from_a_stalled_disk_pauses_its_address_for_a_bounded_time() {
    let (mut table, now) = create_table();
    let (id, _) = connect(&mut table, 1, now).unwrap();
    assert_eq!(table.charge_load(id, 600 * SECOND, now), 60 * SECOND);
}

#[test]
fn few_addresses_that_fill_the_budget_cause_no_outage_but_a_crowd_does() {
    for (address_count, is_serving) in [(3, true), (15, true), (100, false)] {
        let (config, now) = (ApiConfig::default(), Instant::now());
        let share = config.max_buffered_bytes / usize::from(address_count);
        let mut table = Table::new(config, HttpMetrics::default());
        table.metrics.service.record_idle(now);
        for host in 1..=address_count {
            let (id, _) = connect(&mut table, host, now).unwrap();
            assert!(table.reserve(id, share - usize::from(host < address_count), now));
            assert!(host < address_count || !table.reserve(id, 1 << 20, now));
        }
        assert_eq!(table.metrics.service.is_serving(now), is_serving);
    }
}

#[test]
fn closed_connections_of_a_few_addresses_leave_room_for_others() {
    let (config, now) = (ApiConfig::default(), Instant::now());
    let mut table = Table::new(config, HttpMetrics::default());
    table.metrics.service.record_idle(now);
    for host in (1..=4).cycle().take(500) {
        let (id, _) = connect(&mut table, host, now).unwrap();
        table.reserve(id, 1 << 20, now);
        table.remove(id);
    }
    let (other, _) = connect(&mut table, 5, now).unwrap();
    assert!(table.reserve(other, 4 << 20, now));
    assert!(table.metrics.service.is_serving(now));
}
