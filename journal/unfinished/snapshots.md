# Snapshots, quotas and gateways

All are built. Their decisions say what each leaves: [the cut](../decisions/snapshot-eras.md), [kept versions](../decisions/kept-versions.md), [quotas](../decisions/quotas.md) and [gateways](../decisions/gateways.md).

## Next steps

1. [Deleting a snapshot](../experiments/cost-of-snapshots-and-quotas.md#settled-in-turns) of 100,000 files raises the hot write's p99 tenfold while it lasts. The sweep drops 512 versions under the mutex at a time, which is our guess at the cause.
   Nobody has timed one of millions, or a checkpoint that retires a huge file.
2. A relayed repair [costs a stall of 3 s](../bugs/healing/relay-without-eras.md) after a cut that its server has missed.
3. The checker [gives up on some histories](../bugs/checks/undecided-histories.md), and then fails the seed.
4. Run the model of kept versions with three entries: `cargo run --release -p sixfold-model kept`.
5. Give files in snapshots and sealed trees handles that last. Test the gateways with a kernel's NFS client: version 4 has had only small writes, from `libnfs`.

## The needless mend

It is [fixed](../bugs/restores/needless-mend.md).

Seed 2049 of the same build had a `mkdir` stall for over 20 s, and was not traced.
