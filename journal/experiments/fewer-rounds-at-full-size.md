# Fewer rounds, at full size

## The question

A name's line now repairs itself, a create with its write takes two rounds for four, opens ask the homes for less, and a busy server lets its work gather. One machine is full with 40 mounts, so it cannot say what these gain at the peak.
How much of the peak do 600 mounts now get from twelve servers, what is the hot write's p99, and what limits it next? That needs the studio's shape: 12 servers, and 30 machines with 20 mounts each.
