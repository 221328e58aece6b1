//! Random calls in the manner of `fsx`, on one file, with each call made on any of three machines.
//!
//! The descriptors stay open throughout, so no `open` empties a page cache.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use fastrand::Rng;
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, MemfdFlags, copy_file_range, fallocate, memfd_create, sendfile};

use super::open;
use crate::asynchronous_io::{Interface, has_rings};
use crate::support::{Cluster, noise};

const SIZE_MAX: usize = 256 << 10;
const STEPS: u64 = 800;

struct Machine {
    file: File,
    map: MmapMut,
}

impl Machine {
    fn new(file: File) -> Self {
        // SAFETY: one call runs at a time, and none touches a page beyond the end of the file.
        Self { map: unsafe { MmapOptions::new().len(SIZE_MAX).map_mut(&file) }.unwrap(), file }
    }
}

/// What the file must hold, and the source of the calls.
struct Model {
    bytes: Vec<u8>,
    random: Rng,
    interfaces: Vec<Interface>,
}

impl Model {
    fn step(&mut self, machine: &mut Machine, step: u64) {
        if self.random.bool() && !self.bytes.is_empty() {
            let bytes = self.range(self.bytes.len());
            let (call, seen) = self.read(machine, bytes.clone());
            assert!(seen == self.bytes[bytes.clone()], "step {step}: {call} of {bytes:?} differs");
        } else {
            self.change(machine);
        }
    }

    fn range(&mut self, end: usize) -> Range<usize> {
        let (start, length_max) = (self.random.usize(..end), 1 << self.random.usize(..17));
        start..end.min(start + self.random.usize(1..=length_max))
    }

    fn interface(&mut self) -> Interface {
        *self.random.choice(&self.interfaces).unwrap()
    }

    fn read(&mut self, Machine { file, map }: &Machine, bytes: Range<usize>) -> (&'static str, Vec<u8>) {
        let (mut seen, mut offset) = (vec![0; bytes.len()], bytes.start as u64);
        let (call, length) = match self.random.u8(..5) {
            0 => ("a read", file.read_at(&mut seen, offset).unwrap()),
            1 => ("an asynchronous read", self.interface().read(file, &mut seen, offset).unwrap()),
            2 => {
                let copy = File::from(memfd_create("copy", MemfdFlags::empty()).unwrap());
                sendfile(&copy, file, Some(&mut offset), bytes.len()).unwrap();
                ("a sendfile", copy.read_at(&mut seen, 0).unwrap())
            }
            _ => return ("a mapped read", map[bytes].to_vec()),
        };
        seen.truncate(length);
        (call, seen)
    }

    fn change(&mut self, machine: &mut Machine) {
        let (bytes, old_size, file) = (self.range(SIZE_MAX), self.bytes.len(), &machine.file);
        let (offset, length) = (bytes.start as u64, bytes.len() as u64);
        let mut data = self.data(bytes.len());
        match self.random.u8(..9) {
            0 => file.write_all_at(&data, offset).unwrap(),
            1 => assert_eq!(self.interface().write(file, &data, offset, 0), Ok(data.len())),
            2 => {
                file.set_len(offset).unwrap();
                return self.bytes.resize(bytes.start, 0);
            }
            3 => {
                fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)
                    .unwrap();
                return self.bytes[bytes.start.min(old_size)..bytes.end.min(old_size)].fill(0);
            }
            4 => {
                fallocate(file, FallocateFlags::ZERO_RANGE, offset, length).unwrap();
                data.fill(0);
            }
            5 if bytes.len() <= bytes.start.min(old_size) => {
                let from = self.random.usize(..=bytes.start.min(old_size) - bytes.len());
                copy(file, from as u64, offset, bytes.len());
                data.copy_from_slice(&self.bytes[from..][..bytes.len()]);
            }
            _ => self.store(machine, bytes.clone(), &mut data),
        }
        self.bytes.resize(old_size.max(bytes.end), 0);
        self.bytes[bytes].copy_from_slice(&data);
    }

    /// Runs of one of a few values are the likeliest to match what an old page shows.
    fn data(&mut self, length: usize) -> Vec<u8> {
        if self.random.bool() {
            noise(self.random.u64(..), length)
        } else {
            vec![self.random.u8(..2); length]
        }
    }

    /// Some of the stores are made by a read of the file's first bytes, which then take the place of `data`.
    fn store(&mut self, Machine { file, map }: &mut Machine, bytes: Range<usize>, data: &mut [u8]) {
        if self.bytes.len() < bytes.end {
            file.set_len(bytes.end as u64).unwrap();
        }
        if data.len() <= bytes.start.min(self.bytes.len()) && self.random.u8(..3) == 0 {
            file.read_exact_at(&mut map[bytes], 0).unwrap();
            data.copy_from_slice(&self.bytes[..data.len()]);
        } else {
            map[bytes].copy_from_slice(data);
        }
    }
}

fn copy(file: &File, mut from: u64, mut to: u64, mut length: usize) {
    while length > 0 {
        let copied = copy_file_range(file, Some(&mut from), file, Some(&mut to), length).unwrap();
        assert_ne!(copied, 0, "a copy found an end that the file does not have");
        length -= copied;
    }
}

/// `around` is given each step, and does whatever a program would to see the other machines' steps.
fn exercise(seed: u64, options: &str, around: impl Fn(&mut Machine, &mut dyn FnMut(&mut Machine))) {
    let cluster = Cluster::up(&format!("--sets 1 --mounts 3 {options}"));
    let mut machines = [0, 1, 2].map(|mount| Machine::new(open(&cluster, mount)));
    let ring = if options.contains("io-uring") && has_rings() { Interface::Ring } else { Interface::Native };
    let mut model =
        Model { bytes: Vec::new(), random: Rng::with_seed(seed), interfaces: vec![Interface::Native, ring] };
    for step in 0..STEPS {
        around(&mut machines[model.random.usize(..3)], &mut |machine| model.step(machine, step));
    }
    for mount in 0..3 {
        assert!(std::fs::read(cluster.path(mount, "file")).unwrap() == model.bytes);
    }
}

#[test]
fn one_file_matches_a_model_across_three_machines_that_map_it_afresh() {
    exercise(1, "", |machine, step| {
        machine.file.metadata().unwrap();
        *machine = Machine::new(machine.file.try_clone().unwrap());
        step(machine);
        machine.map.flush().unwrap();
    });
}

#[test]
fn one_file_matches_a_model_across_three_machines_that_keep_it_mapped_and_lock_it() {
    exercise(2, "--io-uring", |machine, step| {
        machine.file.lock().unwrap();
        step(machine);
        machine.file.unlock().unwrap();
    });
}
