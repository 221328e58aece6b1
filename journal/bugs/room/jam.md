# A burst of writes jammed a set of small disks

Four programs that stored into sparse files [hung a set](../../experiments/breaking-the-mount-of-0.3.md#the-jams-likely-cause) of 64 MiB disks in 2 of 18 runs. It needs no mapping and no race:
in the simulator, writes that are begun together on a nearly full set do it every time.

## Four causes

1. **The WAL's growth was not counted** until the next measurement, so a store took more than its disk could hold. It now claims that room when it logs a record. The WAL also grows by at most a 256th of the disk, where 1 MiB could be twice the floor.
2. **Data was accepted down to the floor,** below which no deletion is. So even a store that counted rightly stayed jammed, with only live data. Fragments now stop at 9/16 of the reserve.
3. **A recovery entry has all the data, and not a quarter of it.** A burst leaves entries on fewer than five servers, and their recoveries took what was left. Those stop at 5/16, and the floor is 4/16.
4. **A job that had found the disk full waited for room above the floor,** which only it could make. It now tries again when there is any.

The reading of the code had found the first and the last. With only those fixed, and a check of each entry's fragments, the burst still filled every disk: we had forgotten the third.

## What stays

While leaders are told of room, a server takes any entry, or they would send it again and again. A recovery that does not fit waits, and so does its file, until something else is deleted. That is `burst-waits-on-a-small-disk`.
A cure needs a recovery that sends only the fragments that are lacking. With the whole reserve of 1 GiB, a burst would have to put 450 MiB on each server before the leaders hear of it.

The real run was repeated for 0.4.0: four mappers on two mounts filled disks of 64 MiB three times. None hung or lost a page, every disk kept 6.9 MiB or more, and `rm` gave the room back.
The jam had shown in one run of nine, so that is weak evidence.
