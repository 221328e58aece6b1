//! `sixfold top`: a live view of the volume. `sample` works out the figures, and `screen` draws them.

mod sample;
mod screen;

use std::io::{IsTerminal, stdout};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use sixfold_protocol::timing::ACTIVITY_REPORT_EVERY;

use self::sample::Sampler;
use crate::access::Inquiry;
use crate::process::say;
use crate::survey::Survey;

pub(crate) fn run(args: &Inquiry) -> Result<()> {
    ensure!(args.json || stdout().is_terminal(), "top needs a terminal; scripts can use --json");
    let mut sampler = Sampler::start(Survey::start(&args.access.as_admin()?)?);
    if args.json {
        thread::sleep(ACTIVITY_REPORT_EVERY);
        say(serde_json::to_string_pretty(&sampler.take())?);
        return Ok(());
    }
    let outcome = watch(&mut ratatui::try_init()?, &mut sampler);
    ratatui::restore();
    outcome
}

fn watch(terminal: &mut DefaultTerminal, sampler: &mut Sampler) -> Result<()> {
    loop {
        let (sample, next) = (sampler.take(), Instant::now() + ACTIVITY_REPORT_EVERY);
        // Any event but a key that quits may be a change of the terminal's size, so the screen is drawn again.
        loop {
            terminal.draw(|frame| screen::draw(frame, &sample))?;
            if !event::poll(next.saturating_duration_since(Instant::now()))? {
                break;
            }
            if let Event::Key(key) = event::read()?
                && matches!(
                    (key.code, key.modifiers),
                    (KeyCode::Char('q') | KeyCode::Esc, _) | (KeyCode::Char('c'), KeyModifiers::CONTROL)
                )
            {
                return Ok(());
            }
        }
    }
}
