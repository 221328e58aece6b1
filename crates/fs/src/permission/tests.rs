use crate::identity::{KnownPrivileges, Namespace};
use sixfold_protocol::{InodeId, SetId, WallTime};

use super::Rights as R;
use super::*;

const OWNER: u32 = 10;
const GROUP: u32 = 20;
const OTHER: u32 = 99;
static NO_LISTS: Lists = Lists { grants: None, default: None, has_lost_grants: false };

fn file(mode: u16) -> Permissions {
    Permissions { inode: InodeId::new(7, SetId(0), false), mode, uid: OWNER, gid: GROUP }
}

fn directory(mode: u16) -> Permissions {
    Permissions { inode: InodeId::new(8, SetId(0), true), ..file(mode) }
}

fn user(uid: u32, groups: &[u32], capabilities: u64) -> Identity {
    let known = KnownPrivileges { groups: groups.into(), capabilities, namespace: None };
    Identity { uid, gid: OTHER, privileges: Privileges::Known(known.into()) }
}

fn owner() -> Identity {
    user(OWNER, &[], 0)
}

fn member() -> Identity {
    user(OTHER, &[GROUP], 0)
}

fn stranger() -> Identity {
    user(OTHER, &[], 0)
}

fn capable(capability: Capability) -> Identity {
    user(OTHER, &[], capability.bit())
}

/// Root of a user namespace that has the file's group, and these owners.
fn contained(uids: Range<u32>) -> Identity {
    let namespace = Some(Namespace { uids: vec![uids], gids: vec![GROUP..GROUP + 1, OTHER..OTHER + 1] });
    let known = KnownPrivileges { groups: Vec::new(), capabilities: Capability::ALL, namespace };
    Identity { privileges: Privileges::Known(known.into()), ..stranger() }
}

fn vouched(uid: u32, passed: Permissions) -> Identity {
    Identity { uid, gid: OTHER, privileges: Privileges::Vouched(vec![Vouch::new(passed, None)]) }
}

#[test]
fn only_the_callers_class_counts_unless_a_capability_overrides_it() {
    let cases = [
        (owner(), file(0o600), R::READ | R::WRITE, true),
        (owner(), file(0o077), R::READ, false),
        (member(), file(0o640), R::READ, true),
        (member(), file(0o640), R::READ | R::WRITE, false),
        (member(), file(0o606), R::READ, false),
        (stranger(), file(0o606), R::WRITE, true),
        (stranger(), directory(0o776), R::EXECUTE, false),
        (Identity::default(), file(0), R::READ | R::WRITE, true),
        (Identity::default(), file(0o666), R::EXECUTE, false),
        (Identity::default(), file(0o100), R::EXECUTE, true),
        (Identity::default(), directory(0), R::WRITE | R::EXECUTE, true),
        (user(0, &[], 0), file(0o600), R::READ, false),
        (capable(Capability::DacReadSearch), file(0), R::READ, true),
        (capable(Capability::DacReadSearch), file(0o100), R::EXECUTE, false),
        (capable(Capability::DacReadSearch), directory(0), R::READ | R::EXECUTE, true),
        (capable(Capability::DacReadSearch), directory(0), R::WRITE | R::EXECUTE, false),
        (contained(OWNER..OWNER + 1), file(0), R::WRITE, true),
        (contained(0..OWNER), file(0), R::WRITE, false),
    ];
    for (caller, file, rights, is_allowed) in cases {
        let expected = if is_allowed { Ok(()) } else { Err(Error::Denied) };
        assert_eq!(
            Check { caller: &caller, file, lists: &NO_LISTS }.access(rights),
            expected,
            "{caller:?} {file:?} {rights:?}"
        );
    }
}

#[test]
fn attributes_change_only_as_linux_allows() {
    let none = SetAttrs::default();
    let chmod = |mode| SetAttrs { mode: Some(mode), ..none };
    let chown = |uid| SetAttrs { uid: Some(uid), drop_set_id: true, ..none };
    let chgrp = |gid| SetAttrs { gid: Some(gid), drop_set_id: true, ..none };
    let empty_chown = SetAttrs { drop_set_id: true, ..none };
    let touch = SetAttrs { atime: Some(SetTime::Now), mtime: Some(SetTime::Now), ..none };
    let backdate = SetAttrs { mtime: Some(SetTime::To(WallTime(0))), ..none };
    let truncate = SetAttrs { size: Some(0), mtime: Some(SetTime::Now), drop_set_id: true, ..none };
    let ftruncate = SetAttrs { is_through_open_file: true, ..truncate };
    let cases = [
        (stranger(), 0o777, chmod(0o4777), Err(Error::NotPermitted)),
        (owner(), 0, chmod(0o6755), Ok(0o4755)),
        (user(OWNER, &[GROUP], 0), 0, chmod(0o6755), Ok(0o6755)),
        (capable(Capability::Fowner), 0, chmod(0o2755), Ok(0o755)),
        (owner(), 0o644, chown(OTHER), Err(Error::NotPermitted)),
        (owner(), 0o4644, chown(OWNER), Ok(0o644)),
        (Identity::default(), 0o6755, chown(OTHER), Ok(0o755)),
        (Identity::default(), 0o6745, chown(OTHER), Ok(0o2745)),
        (owner(), 0o644, chgrp(OTHER), Ok(0o644)),
        (owner(), 0o644, chgrp(5), Err(Error::NotPermitted)),
        (member(), 0o666, chgrp(GROUP), Err(Error::NotPermitted)),
        (capable(Capability::Chown), 0o644, chgrp(5), Ok(0o644)),
        (stranger(), 0o644, empty_chown, Ok(0o644)),
        (stranger(), 0o2644, empty_chown, Err(Error::NotPermitted)),
        (member(), 0o2644, empty_chown, Ok(0o2644)),
        (owner(), 0o4755, empty_chown, Ok(0o755)),
        (owner(), 0, touch, Ok(0)),
        (stranger(), 0o666, touch, Ok(0o666)),
        (stranger(), 0o664, touch, Err(Error::Denied)),
        (stranger(), 0o666, SetAttrs { atime: None, ..touch }, Err(Error::NotPermitted)),
        (stranger(), 0o666, backdate, Err(Error::NotPermitted)),
        (stranger(), 0o664, truncate, Err(Error::Denied)),
        (stranger(), 0o6664, ftruncate, Ok(0o664)),
        (member(), 0o6664, truncate, Ok(0o2664)),
    ];
    for (caller, mode, set, expected) in cases {
        let check = Check { caller: &caller, file: file(mode), lists: &NO_LISTS };
        assert_eq!(check.set_attrs(&set), expected, "{caller:?} {mode:o} {set:?}");
    }
}

#[test]
fn a_write_drops_the_set_id_bits_that_the_writer_could_abuse() {
    let cases = [
        (stranger(), 0o2666, 0o666),
        (member(), 0o2666, 0o2666),
        (member(), 0o6776, 0o776),
        (capable(Capability::Fsetid), 0o6777, 0o6777),
        (contained(0..OTHER), 0o6777, 0o777),
        (vouched(0, file(0o6666)), 0o6666, 0o666),
    ];
    for (caller, mode, expected) in cases {
        assert_eq!(
            Check { caller: &caller, file: file(mode), lists: &NO_LISTS }.mode_after_write(),
            Ok(expected),
            "{caller:?}"
        );
    }
}

#[test]
fn a_set_group_id_directory_hands_down_its_group() {
    let inherit = |caller: Identity, parent, kind, mode| {
        let check = Check { caller: &caller, file: directory(parent), lists: &NO_LISTS };
        let heritage = Heritage::of(
            &Attrs { gid: GROUP, ..Attrs::new(Kind::Directory, parent, WallTime(0)) },
            &NO_LISTS,
        );
        check
            .inherit(&heritage, Attrs::new(kind, mode, WallTime(0)), 0)
            .map(|(attrs, _)| (attrs.mode, attrs.gid))
    };
    assert_eq!(inherit(stranger(), 0o777, Kind::Directory, 0o755), Ok((0o755, 0)));
    assert_eq!(inherit(stranger(), 0o2777, Kind::Directory, 0o755), Ok((0o2755, GROUP)));
    assert_eq!(inherit(stranger(), 0o2777, Kind::File, 0o2755), Ok((0o755, GROUP)));
    assert_eq!(inherit(member(), 0o2777, Kind::File, 0o2755), Ok((0o2755, GROUP)));
}

#[test]
fn extended_attributes_follow_their_namespace() {
    let xattr = |caller: Identity, file, name: &str, rights| {
        Check { caller: &caller, file, lists: &NO_LISTS }.xattr(name.as_bytes(), rights)
    };
    assert_eq!(xattr(stranger(), file(0o644), "user.a", R::READ), Ok(()));
    assert_eq!(xattr(stranger(), file(0o644), "user.a", R::WRITE), Err(Error::Denied));
    assert_eq!(xattr(stranger(), directory(0o1777), "user.a", R::WRITE), Err(Error::NotPermitted));
    assert_eq!(xattr(owner(), file(0o666), "trusted.a", R::READ), Err(Error::NoXattr));
    assert_eq!(xattr(capable(Capability::SysAdmin), file(0), "trusted.a", R::WRITE), Ok(()));
}

/// A mount reads a caller's privileges only after `Undetermined`, so any other verdict must be the true one.
#[test]
fn a_verdict_without_the_privileges_holds_for_every_caller() {
    let callers = [owner(), member(), stranger(), capable(Capability::DacOverride)];
    for (caller, mode) in callers.iter().flat_map(|caller| (0..0o1000).map(move |mode| (caller, mode))) {
        let unread = Identity { privileges: Privileges::Unread, ..caller.clone() };
        for rights in (1..8).map(Rights) {
            let [early, truth] = [&unread, caller]
                .map(|caller| Check { caller, file: file(mode), lists: &NO_LISTS }.access(rights));
            assert!(early == truth || early == Err(Error::Undetermined(file(mode))), "{caller:?} {mode:o}");
        }
    }
    let unread = Identity { privileges: Privileges::Unread, ..stranger() };
    assert_eq!(Check { caller: &unread, file: file(0o644), lists: &NO_LISTS }.access(R::READ), Ok(()));
}

#[test]
fn a_kernels_word_counts_only_for_the_permissions_that_it_checked() {
    let caller = vouched(OTHER, file(0o660));
    let check = |file| Check { caller: &caller, file, lists: &NO_LISTS };
    assert_eq!(check(file(0o660)).access(R::WRITE), Ok(()));
    assert_eq!(check(file(0o640)).access(R::READ), Err(Error::Undetermined(file(0o640))));
    assert_eq!(check(file(0o660)).ownership(), Err(Error::NotPermitted));
}

#[test]
fn a_list_gives_no_verdict_that_a_callers_unread_groups_could_change() {
    const NAMED: u32 = 21;
    let unread = Identity { privileges: Privileges::Unread, ..stranger() };
    for bits in 0..1 << 12 {
        let grants = Grants { own_group: bits >> 9, users: Vec::new(), groups: vec![(NAMED, bits >> 6 & 7)] };
        let lists = &Lists { grants: Some(grants.into()), ..Lists::default() };
        let passes = |caller: &Identity| {
            Check { caller, file: file(bits & 0o77), lists }.access(R::READ | R::WRITE).is_ok()
        };
        let all_pass =
            [&[][..], &[GROUP], &[NAMED], &[GROUP, NAMED]].iter().all(|it| passes(&user(OTHER, it, 0)));
        assert_eq!(passes(&unread), all_pass, "{bits:o}");
    }
}

#[test]
fn a_kernels_check_counts_only_against_the_list_that_it_was_given() {
    let naming = |group| Grants { groups: vec![(group, 7)], ..Grants::default() };
    let vouch = Vouch::new(directory(0o770), Some(digest(Some(&naming(900)))));
    let caller = Identity { uid: OTHER, gid: OTHER, privileges: Privileges::Vouched(vec![vouch]) };
    let passes = |grants: Option<Grants>| {
        let lists = Lists { grants: grants.map(Into::into), ..Lists::default() };
        Check { caller: &caller, file: directory(0o770), lists: &lists }.access(R::WRITE).is_ok()
    };
    assert_eq!([Some(naming(900)), Some(naming(901)), None].map(passes), [true, false, false]);
}
