//! The encodings that reach the disk, against those of the store's newest format.

use sixfold_protocol::{ClientId, InodeId, LogError, OpId, SetId, WallTime, wire};
use xxhash_rust::xxh3::xxh3_64;

use super::encode_answer;
use crate::access_list::{AccessList, Grants, Lists};
use crate::identity::Permissions;
use crate::inode::{
    Attrs, Count, Decider, FileLock, FileLockOwner, InodeState, Intent, Kind, Life, LockRecord, Numbering,
    Role, Standing, TxRecord,
};
use crate::item::DirEntry;
use crate::ops::{
    Birth, Earmark, Link, Listed, Move, Output, PauseNames, Queued, Repoint, SetName, Touch, Unlink,
};
use crate::pointer::{PackedSum, Pointer, Stamp};
use crate::{Conflict, Error};

// The samples name every field, so that a new field cannot be left out of them, and no two neighbours are equal.
const TX: OpId = OpId { client: ClientId(1), counter: 2 };
const INODE: InodeId = InodeId(3);
const ENTRY: DirEntry = DirEntry::new(INODE, Kind::Symlink);
const LOCK: FileLock = FileLock {
    owner: FileLockOwner { client: ClientId(1), token: 2, flock: true },
    bytes: 3..4,
    exclusive: false,
    pid: 5,
    serial: 6,
};

fn attrs(kind: Kind) -> Attrs {
    let [atime, mtime, ctime] = [-8, 9, 10].map(WallTime);
    Attrs {
        was_executable: false,
        is_leased: false,
        turn: crate::ops::TurnId(0),
        seal: crate::ops::Seal::None,
        writes_behind: false,
        is_being_sealed: false,
        revision: 0,
        kind,
        mode: 1,
        uid: 2,
        gid: 3,
        links: 4,
        size: 5,
        stripes: 6,
        device: 7,
        parent: INODE,
        atime,
        mtime,
        ctime,
        generation: 0,
        project: Default::default(),
    }
}

fn intents() -> Vec<Intent> {
    let edits = [
        SetName { name: "name".into(), from: None, to: Some(ENTRY) }.into(),
        Birth { attrs: attrs(Kind::File), target: "target".into(), pointer: None, lists: Lists::default() }
            .into(),
        Link::default().into(),
        Unlink::default().into(),
        Move(INODE).into(),
        PauseNames.into(),
        Queued { name: "queued".into(), to: Some(ENTRY) }.into(),
        Earmark("held".into()).into(),
    ];
    let deciders =
        [Role::Directory, Role::NewInode, Role::Victim].map(|role| Decider { inode: INODE, role, seen: 6 });
    let intent = |edit| Intent {
        tx: TX,
        slot: 4,
        rank: 5,
        deciders: deciders.into(),
        edits: vec![edit],
        time: WallTime(7),
        mtime: None,
        patience_ms: 0,
        laid_at: None,
        host: None,
    };
    edits.map(intent).into()
}

fn states() -> Vec<u8> {
    use Kind::{BlockDevice, CharDevice, Directory, Fifo, File, Socket, Symlink};
    let alive = [File, Directory, Symlink, Fifo, Socket, CharDevice, BlockDevice]
        .map(|kind| Life::Alive(attrs(kind)));
    let state = |life| InodeState {
        page_holder: None,
        extender: None,
        refill: None,
        scribe: Default::default(),
        lulls: None,
        life,
        abort_watermark: 1,
        intents: intents(),
        tx_records: vec![TxRecord { tx: TX, others: vec![INODE] }],
        file_locks: 2,
        lapsed_locks: None,
        exclusive_grants: 0,
        numbering: None,
        pointers: Default::default(),
        lists: Lists::default(),
        permissions_changed_after: Some(3),
        decoded_locks: Default::default(),
        intents_seen_at: Default::default(),
        awaited: Default::default(),
    };
    alive.into_iter().chain([Life::Unborn, Life::Gone]).flat_map(|life| wire::encode(&state(life))).collect()
}

fn answers() -> Vec<u8> {
    let outputs = [
        Output::Done(()),
        Output::Flag(true),
        Output::Number(1),
        Output::Bytes("bytes".into()),
        Output::Names(vec!["name".into()]),
        Output::Attrs(attrs(Kind::File)),
        Output::Inode(INODE),
        Output::DirEntry(Some(ENTRY)),
        Output::Listing(vec![Listed { position: 2, name: "name".into(), entry: ENTRY }]),
        Output::FileLock(Some(LOCK)),
    ];
    let errors = {
        use Error::*;
        let undetermined = Undetermined(Permissions { inode: INODE, mode: 4, uid: 5, gid: 6 });
        let plain = [
            NotFound,
            Exists,
            NotDirectory,
            IsDirectory,
            NotEmpty,
            NameTooLong,
            Invalid,
            NotPermitted,
            Denied,
        ];
        let more = [TooManyLinks, FileTooLarge, ValueTooLarge, NoXattr, TooManyFileLocks, NoInodeNumbers];
        let with_fields = [undetermined, Gone(INODE), FileLockLost(INODE), Log(LogError::Full(SetId(7)))];
        plain.into_iter().chain(more).chain(with_fields)
    };
    let conflicts = [
        Conflict::Outdated,
        Conflict::BelowAbortWatermark { inode: INODE, mark: 1 },
        Conflict::Busy,
        Conflict::Aborted,
        Conflict::Blocked(Box::new(intents().remove(0))),
        Conflict::FileLock(Box::new(LOCK)),
        Conflict::Outranked { inode: INODE, tx: TX },
        Conflict::Sticky(INODE),
        Conflict::GroupChanged,
    ];
    let standings = [
        Standing::Granted,
        Standing::Reserved,
        Standing::Blocked,
        Standing::Behind(LOCK.id()),
        Standing::Absent,
    ];
    let outputs = outputs.into_iter().chain(standings.map(Output::Standing));
    let answers = outputs.map(Ok).chain(errors.chain(conflicts.map(Error::Conflict)).map(Err));
    answers.flat_map(|answer| encode_answer(&answer)).collect()
}

#[test]
fn no_stored_encoding_changes_without_a_new_version_of_the_format() {
    let record = LockRecord { token: 7, place: Some(8), locks: vec![LOCK], lapsed_at: None, waits_at: None };
    let locks = [LOCK.id().key().0.to_vec(), wire::encode(&record)].concat();
    let digests = [&states()[..], &wire::encode(&ENTRY), &answers(), &locks]
        .map(|bytes| format!("{:016x}", xxh3_64(bytes)));
    let format_7 = ["d0bf2937955ce20d", "5689ef221919da36", "d568e680d75d801f", "1160a2173f4a5017"];
    assert_eq!(digests, format_7, "add a level, as docs/contributing.md says, before changing these digests");
}

#[test]
fn no_encoding_of_an_access_list_changes_without_a_new_level() {
    let grants = Some(Grants { own_group: 1, users: vec![(2, 3)], groups: vec![(4, 5)] }.into());
    let default = Some(AccessList { mode: 6, grants: grants.clone() });
    let lists = Lists { grants, default, has_lost_grants: true };
    let stored = wire::encode(&InodeState { lists, ..InodeState::default() });
    let grants = b"\x83\x01\x81\x82\x02\x03\x81\x82\x04\x05";
    assert!(stored.ends_with(&[&b"\x83"[..], grants, b"\x82\x06", grants, b"\xf5"].concat()), "{stored:x?}");
}

#[test]
fn no_counters_encoding_changes_without_a_new_version_of_the_format() {
    let boots = std::array::from_fn(|slot| (slot > 0).then_some(sixfold_protocol::BootId(slot as u32)));
    let numbering = Numbering {
        count: Count { end: 8, must_leap: true },
        has_pointers: false,
        boots,
        lone_restart: Some(5),
    };
    let state = InodeState { numbering: Some(Box::new(numbering)), ..InodeState::default() };
    let mut bytes = wire::encode(&state);
    // Format 9 had the origins of its leaders' clocks, and a second count, where there are now nulls.
    let null = bytes.len() - 4;
    bytes.splice(null..=null, [0x82, 6, 0xf4]);
    bytes.splice(null - 2..=null - 2, [0x81, 0x82, 0, 7]);
    let digest = xxh3_64(&bytes);
    assert_eq!(format!("{digest:016x}"), "6eaac0c769d6f6ec", "add a level before changing this digest");
    assert_eq!(wire::decode::<InodeState>(&bytes).unwrap(), state);
}

#[test]
fn no_pointers_encoding_changes_without_a_new_version_of_the_format() {
    let stamp = Stamp { id: 8, renames: 9 };
    let to = Pointer { stamp, dir: INODE, name: "name".into() };
    let pointer = || Some(to.clone());
    let edits = vec![
        SetName { name: "name".into(), from: None, to: Some(DirEntry { stamp, ..ENTRY }) }.into(),
        Birth {
            attrs: Attrs { generation: 11, ..attrs(Kind::File) },
            target: "".into(),
            pointer: pointer(),
            lists: Lists::default(),
        }
        .into(),
        Link { pointer: pointer() }.into(),
        Unlink { stamp: Some(stamp), dir: None }.into(),
        Touch { pointer: pointer() }.into(),
        Repoint { from: pointer(), to: to.clone(), adds_link: true }.into(),
    ];
    let state = InodeState {
        intents: vec![Intent { edits, mtime: Some(WallTime(6)), ..intents().remove(0) }],
        numbering: Some(Box::new(Numbering { has_pointers: true, ..Numbering::default() })),
        pointers: PackedSum { count: 1, renames: 2, ids: 3 },
        ..InodeState::default()
    };
    let inherited = Pointer::to(INODE, &to.name, ENTRY);
    let item = [Pointer::key(inherited.stamp.id).0.to_vec(), wire::encode(&inherited)];
    let digest = xxh3_64(&[wire::encode(&state), item.concat()].concat());
    assert_eq!(format!("{digest:016x}"), "2fb066bf3ed89044", "add a level before changing this digest");
}

#[test]
fn no_encoding_of_a_page_lease_or_a_lapsed_lock_changes_without_a_new_level() {
    let state = InodeState {
        life: Life::Alive(Attrs { was_executable: true, ..attrs(Kind::File) }),
        page_holder: Some(crate::ops::PageHolder {
            token: LOCK.id(),
            is_recalled: true,
            has_lapsed: false,
            seal: None,
            holds_writes: false,
        }),
        lapsed_locks: Some(7),
        ..InodeState::default()
    };
    let record =
        LockRecord { token: 7, place: None, locks: vec![LOCK], lapsed_at: Some(WallTime(8)), waits_at: None };
    let answer = encode_answer(&Err(Error::Conflict(Conflict::PageLease))).to_vec();
    let digest = xxh3_64(&[wire::encode(&state), wire::encode(&record), answer].concat());
    assert_eq!(format!("{digest:016x}"), "522c672c35680e19", "add a level before changing this digest");
}

#[test]
fn the_encoding_of_a_refill_does_not_change_without_a_new_level() {
    let refill = Some(Box::new(crate::inode::Refill { stripes: 1, since: WallTime(2) }));
    let digest = xxh3_64(&wire::encode(&InodeState { refill, ..InodeState::default() }));
    assert_eq!(format!("{digest:016x}"), "c605b1eba8998719", "add a level before changing this digest");
}

#[test]
fn the_encoding_of_an_extender_does_not_change_without_a_new_level() {
    let extender = Some(crate::inode::Extender { client: LOCK.owner.client });
    let digest = xxh3_64(&wire::encode(&InodeState { extender, ..InodeState::default() }));
    assert_eq!(format!("{digest:016x}"), "cbba63d42e91f95e", "add a level before changing this digest");
}

#[test]
fn the_encoding_of_a_touch_does_not_change_without_a_new_version_of_the_format() {
    let intents = vec![Intent { edits: vec![Touch::default().into()], ..intents().remove(0) }];
    let digest = xxh3_64(&wire::encode(&InodeState { intents, ..InodeState::default() }));
    assert_eq!(format!("{digest:016x}"), "dea6a5c0a7b480ac", "add a level before changing this digest");
}
