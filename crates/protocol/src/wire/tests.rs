use std::sync::Arc;

use super::*;
use crate::entry::{Change, LogEntry, Redundancy};
use crate::level::{Level, Release, ReleaseNumber};
use crate::message::{Hello, InodeReply, InodeRequest, Reply, Request};
use crate::reference::Flags;
use crate::{ClientId, FRAGMENT, InodeId, OpId, ServerId, TermId, Version, VolumeId};

const AT: Version = Version { epoch: 1, seq: 2, term: TermId(3) };

fn hello() -> Request {
    let (volume, server, client) = (VolumeId(1), ServerId(2), ClientId(3));
    Request::Hello(Hello {
        volume,
        server,
        client,
        serial: 4,
        host: None,
        name: "a".into(),
        read_only: true,
        release: Release { number: ReleaseNumber { major: 5, minor: 6, patch: 7 }, level: Level(8) },
        borrowed: Vec::new(),
        is_home: false,
    })
}

fn append(bytes: usize) -> Request {
    let mut change = Change::default();
    change.runs.insert(5, vec![7; bytes].into());
    let entry = LogEntry { version: AT, prev: AT, members: [None; 6], change, redundancy: Redundancy::None };
    Request::Inode(InodeId(8), InodeRequest::Append { entry: Arc::new(entry), committed: AT })
}

fn hex(value: &impl Encoded) -> String {
    encode(value).iter().map(|byte| format!("{byte:02x}")).collect()
}

/// If this fails, releases of one version can no longer understand each other.
#[test]
fn messages_keep_their_bytes_within_a_version() {
    assert_eq!(VERSION, 22, "releases that run side by side must state one version");
    assert_eq!(hex(&hello()), "8200818801020304f66161f5828305060708");
    assert_eq!(hex(&Reply::Inode(InodeId(8), InodeReply::Accepted(AT, 4, None))), "820682088209828301020304");
    assert_eq!(
        hex(&append(FRAGMENT)).replace(&"07".repeat(FRAGMENT), "_"),
        "8204820882048285830102038301020386f6f6f6f6f6f68488820080000000f4f4f4408080818205590400_82008083010203"
    );
}

#[test]
fn the_zeros_at_the_end_of_a_few_runs_are_not_sent() {
    for (runs, used, is_trimmed) in [(1, 0, true), (4, 100, true), (1, FRAGMENT + 1, true), (5, 100, false)] {
        let Request::Inode(inode, InodeRequest::Append { mut entry, committed }) = append(0) else {
            panic!()
        };
        let mut run = vec![7; used];
        run.resize(used.max(1).next_multiple_of(FRAGMENT), 0);
        Arc::make_mut(&mut entry).change.runs = (0..runs).map(|at| (10 * at, run.clone().into())).collect();
        let request = Request::Inode(inode, InodeRequest::Append { entry, committed });
        assert_eq!(decode_bounded::<Request>(&encode(&request)).unwrap(), request);
        assert_eq!(size(&request) < size(&append(0)) + runs as usize * (used + 24), is_trimmed);
    }
}

#[test]
fn a_field_from_a_later_release_is_skipped() {
    let Request::Hello(hello) = hello() else { panic!() };
    // A last field that is empty would not be sent.
    let hello = Request::Hello(Hello { borrowed: vec![OpId { client: ClientId(1), counter: 2 }], ..hello });
    let mut bytes = encode(&hello);
    bytes[3] += 1; // This is the number of the hello's fields.
    bytes.extend([0x82, 1, 2]);
    assert_eq!(decode_bounded::<Request>(&bytes).unwrap(), hello);
}

#[test]
fn a_long_list_is_refused_and_long_data_is_not() {
    let data = append(2 * TOKENS_MAX);
    assert_eq!(decode_bounded::<Request>(&encode(&data)).unwrap(), data);
    assert_eq!(size(&data), encode(&data).len());
    let list = encode(&Request::References {
        serial: None,
        references: vec![(InodeId(0), Flags::KEEPS); TOKENS_MAX],
    });
    assert!(decode::<Request>(&list).is_ok() && decode_bounded::<Request>(&list).is_err());
}
