# No set frees space while another is down

Open: we found no fix that is safe.

**Found by** the model that wrote [the audits](../../../docs/design/admission.md#audits), as their cost.

**How it shows.** Set 1 is down, and set 0 is full. A deleted file's room does not come back.

**Cause.** An inode is deleted only once every set has been audited since its last name went.

**Why that stays.** Let a file move from set 0 to a directory on set 1. Set 0 is then reverted with its memory, set 1 goes down, and somebody removes the old name. Each server of set 0 is now in the very state that it would have
after a plain deletion with set 1 down. To free the room in one case destroys the file in the other.

| Option, none of them built | What is wrong with it |
|---|---|
| Free files that have never had a name on another set | The revert has undone the record of that name |
| Free files that were made since the other set fell silent | The snapshot may be from an earlier outage |
| Free only when the disk is full | The same loss, more rarely |

**What helps.** A truncation frees the room at once, and `status` now says so. `truncating_makes_room_while_another_set_is_down` shows that, and `deleting_makes_room_while_another_set_is_down` is expected to fail.
