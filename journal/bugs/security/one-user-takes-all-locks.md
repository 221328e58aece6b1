# One user could take all of a mount's file locks

**Found by** the independent review of 4a7cdd4.

**How it showed.** By reading. A mount can have 65,536 holders of file locks, and nothing kept one user from being all of them. Every other user then got `ENOLCK`.

**Cause.** The limit was only the client's, which knows no users.

**Fix.** The mount counts holders and waiters by user (`ops/lock_shares.rs`). A user other than root gets `ENOLCK` for a new one once it has as many as are left free.
The first can so have 32,768, and the next 16,384. It takes 17 users to use them all up.

**Cost.** A single user can have half as many as before.

**Test.** `lock_shares::tests::a_greedy_user_leaves_room_for_the_next`.

**Tried against the fix.** On a real mount, 17 processes of one user asked for 35,700 locks and got 32,768. Another user could still lock. After they had ended, the first user got as many again.
