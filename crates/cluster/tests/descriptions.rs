//! Which descriptions of the volume a node believes, and which credentials it then lets in.

use std::fs;
use std::path::Path;

use sixfold_cluster::{Access, Authority, Credential, Volume};
use sixfold_protocol::access::Role;
use sixfold_protocol::generation::History;
use sixfold_protocol::message::Reply;
use sixfold_protocol::relay::Signer;
use sixfold_protocol::validate::Validator;
use sixfold_protocol::{CredentialId, ServerId, SetId, VolumeId};
use sixfold_transport::{Fault, Incoming, Outgoing, Policy};

const ID: VolumeId = VolumeId(1);

fn first_version() -> Volume {
    Volume::new(ID, &Vec::from_iter((1..=6).map(|port| format!("host:{port}")))).unwrap()
}

fn show(node: &Access, server: u16, volume: &Volume) -> Result<Incoming<Reply, Access>, Fault> {
    let mut frame = Vec::new();
    node.with_volume(volume.clone()).encode(Outgoing::Membership, &mut frame);
    node.decode_reply(ServerId(server), &frame)
}

/// Whether `node` goes by a description that `server` has shown it.
fn believes(node: &Access, server: u16, volume: &Volume) -> bool {
    matches!(show(node, server, volume), Ok(Incoming::Membership(new)) if new.supersedes(node))
}

/// Passes text through a file, as an operator would.
fn load<T>(name: &str, text: &str, load: impl FnOnce(&Path) -> T) -> T {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{}", sixfold_transport::random()));
    fs::write(&path, text).unwrap();
    let loaded = load(&path);
    fs::remove_file(path).unwrap();
    loaded
}

fn edited(volume: &Volume, from: &str, to: &str) -> Volume {
    load("volume", "", |path| {
        volume.save(path).unwrap();
        fs::write(path, fs::read_to_string(path).unwrap().replace(from, to)).unwrap();
        Volume::load(path).unwrap()
    })
}

#[test]
fn a_signed_description_gives_way_only_to_a_signed_one_that_keeps_its_revocations() {
    let authority = Authority::generate(ID);
    let own = authority.sign(first_version().with_revoked(CredentialId(7)));
    let node = Access::new(own.clone(), authority.issue_in_memory(Role::Client)).unwrap();
    let next = own.with_revoked(CredentialId(8));
    let signed = authority.sign(next.clone());
    for forged in [
        next.clone(),
        Authority::generate(ID).sign(next),
        edited(&signed, "version = 3", "version = 4"),
        edited(&signed, "host:1", "thief:1"),
        edited(&signed, "0008", "0009"),
        edited(&signed, "insecure = false", "insecure = true"),
        authority.sign(first_version().with_sets_open().with_sets_open()),
    ] {
        assert!((0..6).all(|server| !believes(&node, server, &forged)), "{forged:?}");
    }
    assert!(believes(&node, 0, &edited(&signed, "nothing", "")));
}

#[test]
fn a_volume_from_before_signatures_takes_the_word_of_no_number_of_servers() {
    let authority = Authority::generate(ID);
    let node = Access::new(first_version(), authority.issue_in_memory(Role::Client)).unwrap();
    let next = first_version().with_revoked(CredentialId(7));
    assert!(!believes(&node, 5, &next.with_sets_open()));
    assert!((0..6).all(|server| !believes(&node, server, &next)));
    assert!(believes(&node, 0, &authority.sign(first_version())));
}

#[test]
fn three_stolen_credentials_do_not_keep_a_node_with_an_unsigned_file_from_the_signed_description() {
    let authority = Authority::generate(ID);
    let mut node = Access::new(first_version(), authority.issue_in_memory(Role::Client)).unwrap();
    let forged = first_version().with_revoked(CredentialId(7));
    for thief in 0..3 {
        if let Ok(Incoming::Membership(fooled)) = show(&node, thief, &forged) {
            node = fooled;
        }
    }
    let signed = authority.sign(first_version().with_revoked(CredentialId(8)));
    assert!(believes(&node, 3, &signed), "the node goes by a forged description");
}

/// A server that is cut off serves only while its description is as new as its peers'.
#[test]
fn a_server_that_only_mounts_reach_learns_of_a_revocation_from_them() {
    let authority = Authority::generate(ID);
    let revoking = authority.sign(first_version().with_revoked(CredentialId(7)));
    let server = Access::new(first_version(), authority.issue_in_memory(Role::Server(ServerId(5)))).unwrap();
    let learns_from = |role| {
        let caller = Access::new(revoking.clone(), authority.issue_in_memory(role)).unwrap();
        let (mut frame, principal) = (Vec::new(), caller.principal());
        caller.encode(Outgoing::Membership, &mut frame);
        let heard = server.decode_request(&mut (principal, Validator::new(principal, SetId(0))), &frame);
        caller.announces_membership() && matches!(heard, Ok(Incoming::Membership(_)))
    };
    assert!(learns_from(Role::Admin));
    assert!(learns_from(Role::Client), "the server stays behind its peers");
}

#[test]
fn a_mount_shows_only_what_a_server_takes_and_is_refused_for_a_false_description() {
    let authority = Authority::generate(ID);
    let own = authority.sign(first_version().with_revoked(CredentialId(7)));
    let next = own.with_revoked(CredentialId(8));
    let signed = authority.sign(next.clone());
    for (held, role) in [(&own, Role::Client), (&own, Role::ReadOnly), (&first_version(), Role::Client)] {
        let server = Access::new(held.clone(), authority.issue_in_memory(Role::Server(ServerId(5)))).unwrap();
        // Whether the mount would show it, and unless the server then ends the connection, whether it takes it.
        let outcome = |volume: &Volume| {
            let mount = Access::new(volume.clone(), authority.issue_in_memory(role)).unwrap();
            let (mut frame, principal) = (Vec::new(), mount.principal());
            mount.encode(Outgoing::Membership, &mut frame);
            let heard = server.decode_request(&mut (principal, Validator::new(principal, SetId(0))), &frame);
            (mount.announces_membership(), heard.ok().map(|it| matches!(it, Incoming::Membership(_))))
        };
        assert_eq!(outcome(&signed), (true, Some(true)));
        let foreign = Authority::generate(ID).sign(next.clone());
        for forged in [next.clone(), foreign, edited(&signed, "host:1", "thief:1")] {
            assert_eq!(outcome(&forged), (false, None));
        }
        if *held == own {
            let undoing = first_version().with_sets_open().with_sets_open();
            for stale in [first_version(), own.clone(), undoing] {
                assert_eq!(outcome(&authority.sign(stale)), (true, Some(false)));
            }
        }
    }
}

#[test]
fn a_read_only_mount_shows_no_description_that_is_larger_than_its_frames_may_be() {
    let authority = Authority::generate(ID);
    let addresses = Vec::from_iter((1..=6).map(|port| format!("{}:{port}", "h".repeat(100_000))));
    let large = authority.sign(Volume::new(ID, &addresses).unwrap());
    let shows =
        |role| Access::new(large.clone(), authority.issue_in_memory(role)).unwrap().announces_membership();
    assert_eq!([Role::Client, Role::ReadOnly].map(shows), [true, false]);
}

/// A copy of the administrator's folder from before a revocation can sign a description that lacks it.
#[test]
fn a_signature_undoes_no_revocation_of_an_unsigned_file() {
    let authority = Authority::generate(ID);
    let revoking = first_version().with_revoked(CredentialId(7));
    let node = Access::new(revoking, authority.issue_in_memory(Role::Client)).unwrap();
    let signed = authority.sign(first_version().with_revoked(CredentialId(8)));
    assert!(!believes(&node, 3, &signed), "a revoked credential is good again");
}

/// Two such peers and one that has missed the revocation would otherwise be the three that a new disk waits for.
#[test]
fn a_server_counts_on_no_peer_whose_unsigned_revocations_it_cannot_confirm() {
    let authority = Authority::generate(ID);
    let next = first_version().with_revoked(CredentialId(7));
    for own in [first_version(), authority.sign(first_version())] {
        let node = Access::new(own, authority.issue_in_memory(Role::Server(ServerId(5)))).unwrap();
        assert!(show(&node, 4, &first_version().with_sets_open()).is_ok());
        assert!((0..5).all(|server| show(&node, server, &next).is_err()));
        assert!(believes(&node, 2, &authority.sign(next.clone())));
    }
}

#[test]
fn an_appointment_shuts_out_every_earlier_credential_and_no_later_one() {
    let (authority, server) = (Authority::generate(ID), ServerId(3));
    let appoint = |volume: &Volume| {
        let mut next = volume.with_sets_open();
        let text = authority.appoint(server, &mut next);
        (next, load("credential", &text, Credential::load).unwrap())
    };
    let unrecorded = authority.issue_in_memory(Role::Server(server));
    let (second, first_appointed) = appoint(&first_version());
    let (third, second_appointed) = appoint(&second);
    let refused = |volume| [&unrecorded, &first_appointed, &second_appointed].map(|it| it.is_revoked(volume));
    assert_eq!((refused(&second), refused(&third)), ([true, false, false], [true, true, false]));
}

#[test]
fn a_signature_counts_only_from_the_named_server_and_only_until_that_is_revoked() {
    let (authority, server) = (Authority::generate(ID), ServerId(3));
    let node =
        |authority: &Authority, role| Access::new(first_version(), authority.issue_in_memory(role)).unwrap();
    let (asker, source) =
        (node(&authority, Role::Server(ServerId(0))), node(&authority, Role::Server(server)));
    let signature = source.sign(b"said");
    assert!(asker.is_signed_by(server, b"said", &signature));
    assert!(!asker.is_signed_by(server, b"never said", &signature));
    assert!((0..signature.len()).all(|length| !asker.is_signed_by(server, b"said", &signature[..length])));
    for forger in [
        node(&authority, Role::Client),
        node(&authority, Role::Admin),
        node(&authority, Role::Server(ServerId(2))),
        node(&Authority::generate(ID), Role::Server(server)),
    ] {
        assert!(!asker.is_signed_by(server, b"said", &forger.sign(b"said")), "{:?}", forger.principal());
    }
    let informed = asker.with_volume(first_version().with_revoked(source.principal().credential));
    assert!(!informed.is_signed_by(server, b"said", &signature));
    assert!(informed.was_signed_by(server, b"said", &signature));
    assert!(!informed.was_signed_by(ServerId(2), b"said", &signature));
}

#[test]
fn the_longest_signature_fits_in_a_history() {
    let (authority, mut next) = (
        Authority::generate(ID),
        edited(&first_version(), "version = 1", &format!("version = {}", i64::MAX)),
    );
    let credential = load("credential", &authority.appoint(ServerId(u16::MAX), &mut next), Credential::load);
    assert!(Access::new(next, credential.unwrap()).unwrap().sign(b"").len() <= History::SIGNATURE_BYTES_MAX);
}
