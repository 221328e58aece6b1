//! Draws a sample: two lines for the whole volume, then its files, programs, clients and servers.

use ratatui::Frame;
use ratatui::layout::{Constraint, Layout};
use ratatui::style::Stylize;
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, Borders, Row, Table};

use super::sample::{Client, File, Program, Sample, Server};
use crate::words::{name_servers, seconds, size};

/// The width of a column of figures.
const FIGURE: u16 = 9;

pub(super) fn draw(frame: &mut Frame, sample: &Sample) {
    let servers = (sample.servers.len() as u16 + 2).min(frame.area().height * 2 / 5);
    let rest = Constraint::Fill(1);
    let areas = Layout::vertical([Constraint::Length(2), rest, rest, rest, Constraint::Length(servers)])
        .split(frame.area());
    frame.render_widget(summary(sample), areas[0]);

    let header = ["path", "clients", "req/s", "mean", "in flight"];
    frame.render_widget(table("Hottest files", header, sample.files.iter().map(file)), areas[1]);
    let header = ["user and program", "clients", "req/s", "read/s", "write/s"];
    frame.render_widget(table("Busiest programs", header, sample.programs.iter().map(program)), areas[2]);
    let header = ["name", "req/s", "read/s", "write/s", "p50", "p99", "errors/s"];
    frame.render_widget(table("Busiest clients", header, sample.clients.iter().map(client)), areas[3]);

    // Servers that are down or behind come first, in case there is no room for all.
    let mut servers: Vec<_> = sample.servers.iter().collect();
    servers.sort_by_key(|server| server.work.as_ref().map(|work| work.behind == 0));
    let header =
        ["id", "entries/s", "flushes/s", "flush", "recalls/s", "waiters", "longest", "behind", "free"];
    frame.render_widget(table("Servers", header, servers.into_iter().map(server)), areas[4]);
}

fn summary(Sample { total, clients, servers, .. }: &Sample) -> Text<'static> {
    let rates = format!(
        " {:.0} req/s   read {}/s   write {}/s   p50 {}   p99 {}",
        total.requests,
        size(total.read_bytes as u64),
        size(total.written_bytes as u64),
        time(total.p50),
        time(total.p99)
    );
    let down: Vec<_> =
        servers.iter().filter(|server| server.work.is_none()).map(|server| server.id).collect();
    let up =
        if down.is_empty() { "all servers up".green() } else { format!("{} down", name_servers(down)).red() };
    let errors = format!("{:.0} errors/s", total.failures);
    let errors = if total.failures > 0.0 { errors.red() } else { errors.into() };
    let rest = format!("   {} busy mounts   {} file lock waits   ", clients.len(), total.file_lock_waits);
    Text::from(vec![
        Line::from(vec![" sixfold ".bold().reversed(), rates.bold()]),
        Line::from(vec![up, rest.into(), errors, "   q quits".dim()]),
    ])
}

fn file(file: &File) -> Row<'static> {
    let mean = seconds(file.in_flight / file.requests);
    row([
        file.path.clone(),
        file.clients.to_string(),
        rate(file.requests),
        mean,
        format!("{:.2}", file.in_flight),
    ])
}

fn program(program: &Program) -> Row<'static> {
    let command = if program.command.is_empty() { "(others)" } else { &program.command };
    let [read, written] = [program.read_bytes, program.written_bytes].map(|bytes| size(bytes as u64));
    row([
        format!("{} {command}", program.user),
        program.clients.to_string(),
        rate(program.requests),
        read,
        written,
    ])
}

fn client(Client { name, load, .. }: &Client) -> Row<'static> {
    let [read, written] = [load.read_bytes, load.written_bytes].map(|bytes| size(bytes as u64));
    row([
        name.clone(),
        rate(load.requests),
        read,
        written,
        time(load.p50),
        time(load.p99),
        rate(load.failures),
    ])
}

fn server(Server { id, work, .. }: &Server) -> Row<'static> {
    let Some(work) = work else { return row([id.to_string(), "down".into()]).red() };
    let row = row([
        id.to_string(),
        rate(work.entries),
        rate(work.flushes),
        time(work.mean_flush),
        rate(work.recalls),
        work.waiters.to_string(),
        time((work.waiters > 0).then_some(work.longest_wait)),
        work.behind.to_string(),
        size(work.free_bytes),
    ]);
    if work.behind > 0 { row.yellow() } else { row }
}

/// The first column takes what room the figures leave.
fn table<'a, const N: usize>(
    title: &str,
    header: [&str; N],
    rows: impl Iterator<Item = Row<'a>>,
) -> Table<'a> {
    let widths = (0..N).map(|column| if column == 0 { Constraint::Min(3) } else { Constraint::Max(FIGURE) });
    let block = Block::new().borders(Borders::TOP).title(format!("{title} ").bold());
    Table::new(rows, widths).header(row(header.map(String::from)).cyan()).block(block)
}

fn row<const N: usize>(cells: [String; N]) -> Row<'static> {
    let cells = cells.into_iter().map(Line::from).enumerate();
    Row::new(cells.map(|(column, cell)| if column == 0 { cell } else { cell.right_aligned() }))
}

fn rate(rate: f64) -> String {
    format!("{rate:.0}")
}

fn time(time: Option<f64>) -> String {
    time.map_or("-".into(), seconds)
}
