# More sets, and more machines

**Sixfold has not been run on 1,000 machines.** We asked for 48 servers and 952 clients, and after twenty minutes none
could be started. So we do not know how long a thousand mounts take to start at once, how fair a lock is among 900
machines, or what breaks first. Nor has growth from 2 sets to 8 been measured.
