//! The load generator alone, for a machine that has another file system's mounts and no Sixfold.

use clap::Parser;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: sixfold_bench::Args,
}

fn main() -> anyhow::Result<()> {
    let Command { args } = Command::parse();
    if let Some(report) = sixfold_bench::run(&args, &args.mounts, &sixfold_bench::Costs::new)? {
        println!("{}", if args.json { report.to_json() } else { report.to_string() });
    }
    Ok(())
}
