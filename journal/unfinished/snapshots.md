# Snapshots, quotas and gateways

All are built. Their decisions say what each leaves: [the cut](../decisions/snapshot-eras.md), [kept versions](../decisions/kept-versions.md), [quotas](../decisions/quotas.md) and [gateways](../decisions/gateways.md).

## Next steps

1. **Settle what they cost `lone`.** [Two series disagree](../experiments/cost-of-snapshots-and-quotas.md), and one is over the twentieth that is allowed.
   [This patch](time-snapshots.patch) adds the script that timed the first.
2. Time deleting a snapshot of millions of files, and a checkpoint that retires a huge file.
3. Find the cause of two rare failures of `sixfold-sim --runs snapshots`, seen in 1,050 seeds: an errand that stalls (seed 330), and a needless mend (seed 1897, and 766 on an older build).
   Neither gave a wrong answer, and neither has been traced. Seeds move with every change of timing.
4. The checker [gives up on some histories](../bugs/checks/undecided-histories.md), and then fails the seed. Seed 2362 was one, and its snapshots were never compared.
5. Test a relayed repair of a volume with snapshots.
6. Run `scripts/planted-bugs snapshot`. Seeds once caught 7 of its 9, and the other two rely on the hostile mount's test.
7. Run the model of kept versions with three entries: `cargo run --release -p sixfold-model kept`.
8. Give files in snapshots and sealed trees handles that last. Test the gateways with a kernel's NFS client: version 4 has had only small writes, from `libnfs`.
