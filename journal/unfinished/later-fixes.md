# Fixes that have yet to pass the full checks together

[The patch](later-fixes.patch.gz) has fixes for salvages, file locks, late notices, creates across sets and overloads. It also has stricter checkers, and lists about 50 more
known issues with their tests. **One bug that it fixes loses data, and is listed nowhere else:** after a short cut, a late notice of a truncation gives `lseek` an old end.

Apply it with `gzip -dc journal/unfinished/later-fixes.patch.gz | git apply --3way`. Tests in `crowd`, `farm::restores`, `farm::inode_numbers`, `backups` and `truncations` failed with it.
