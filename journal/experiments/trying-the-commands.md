# Trying every command with bad input

A model ran about 120 command lines against a cluster of a4ad545f, as an administrator might mistype them. None crashed or harmed the volume, and most errors said what to do. These did not:

| Typed | What happened | Now |
|---|---|---|
| `volume create ... ::1` | Accepted, as the host `:` and the port 1 | `[::1]:7400` |
| `volume create "a b",...` | Accepted, with the space in a host's name | Refused |
| `--server a, b`, `--keep 0, 1`, `--only "hot-write, stat"` | An unexpected argument, or a name that began with a space | A list |
| `bench manifest mnt/0,mnt/1`, `backup open a,b,c,d`, `drive add a,b` | One path that does not exist | A list, unless that one path exists |
| `quota --bytes 1,000` | "invalid digit found in string" | Examples of sizes |
| `credential revoke nobody` | A file is missing | No credential has that name |
| `mount` on a folder that is missing | The error came after a dozen warnings of lost connections. So did every ordinary unmount | Only the error |

For the lists, letting an option take several words was no cure: `mount --server a, b /mnt` would lose its mount point. So a word that ends in a comma is joined to the next before the parser sees either.

## Comments in `volume.toml`

Release 0.2.0 wrote its record of credentials in comments that begin with `#3 `, so that older programs would skip it. An administrator's `#3 racks in room B` then broke the file.
The first fix read such a line only if it began with a credential's id or one of two keys, which `#3 9d1e6a0b7c55f2e4 = the old farm` still does.
No rule can tell every comment from a record that is one. But 0.3.0 runs beside no older release, so it now writes plain TOML, and reads no comment in a file that has that.
The price is that a release before b0e84e99 refuses such a file for an unknown field, and not for its level.

We then wrote such a file again in 28 ways, as editors and people might, and one with the old comments in 25. None was misread. Each of the 16 that were refused is no valid TOML, has a wrong type, is empty, or has changed what is signed.

## Ways to install

At 54e44b97, `./quickstart` and the README's lines worked in a fresh clone. `cargo install --git` built it too, even with the newest dependencies in place of the locked ones.
That program and the one from the unpacked Debian package each ran `bench peak` with 20 mounts and no checkout, and every answer passed its check.

## Older reports, tried again

An ordinary rebuild no longer says "too few servers can supply it". A mount with 300 mapped files had 49 threads after a pause of 11 s, and 15 a quarter of a minute later.
