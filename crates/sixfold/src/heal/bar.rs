//! The line with which `sixfold heal` shows a rebuild: how much there is, how fast it goes, and how long it will take.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::query::Health;

use crate::survey::Heard;
use crate::words::size;

const WIDTH: usize = 20;
/// The rate is that of about this long.
const RATE_OVER: Duration = Duration::from_secs(60);

/// Bytes, and files.
type Amounts = [u64; 2];

#[derive(Default)]
pub(super) struct Bar {
    total: Amounts,
    /// What was left at each of the latest looks.
    left: VecDeque<(Duration, Amounts)>,
}

impl Bar {
    /// There is no line unless a server is being refilled, or has lost a drive.
    pub(super) fn line(&mut self, health: &[Heard<Health>], now: Duration) -> Option<String> {
        let (mut total, mut left) = ([0_u64; 2], [0_u64; 2]);
        for set in health.chunks(SET_SIZE) {
            let intact = set.iter().flatten().filter(|it| it.loss.is_none());
            let whole = intact.map(|it| [it.stored_bytes, it.files]).max().unwrap_or_default();
            for server in set.iter().flatten() {
                let (all, had) = match server.loss {
                    Some(_) => (whole, [server.stored_bytes, server.files]),
                    None => ([server.owed_bytes(), 0], [0, 0]),
                };
                for kind in 0..2 {
                    total[kind] = total[kind].saturating_add(all[kind]);
                    left[kind] = left[kind].saturating_add(all[kind].saturating_sub(had[kind]));
                }
            }
        }
        if left == [0, 0] {
            return None;
        }
        self.total = [0, 1].map(|kind| self.total[kind].max(total[kind]));
        self.left.retain(|(at, _)| now - *at <= RATE_OVER);
        self.left.push_back((now, left));
        let (since, earlier) = self.left[0];
        let rates =
            [0, 1].map(|kind| earlier[kind].saturating_sub(left[kind]) as f64 / (now - since).as_secs_f64());
        // A store of empty files has no bytes to count.
        let kind = usize::from(left[0] == 0);
        let done = self.total[kind] - left[kind];
        let filled = (done as f64 / self.total[kind] as f64 * WIDTH as f64) as usize;
        let show = |amount: u64| if kind == 0 { size(amount) } else { format!("{amount} files") };
        let mut line =
            format!("[{:WIDTH$}] rebuilt {} of {}", "#".repeat(filled), show(done), show(self.total[kind]));
        if rates[kind] > 0.0 {
            line += &format!(
                ", {}/s, about {} left",
                show(rates[kind] as u64),
                roughly(left[kind] as f64 / rates[kind])
            );
        }
        Some(line)
    }
}

fn roughly(seconds: f64) -> String {
    match seconds {
        ..100.0 => format!("{:.0} s", seconds.ceil()),
        ..6000.0 => format!("{:.0} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::drive::DriveHealth;
    use sixfold_protocol::generation::Loss;

    use super::*;

    fn lines(health: impl Fn(u64) -> Health) -> [Option<String>; 3] {
        let (mut bar, peer) =
            (Bar::default(), Health { stored_bytes: 4000 << 20, files: 9, ..Health::default() });
        [0, 1000, 4000].map(|done| {
            bar.line(&[Ok(health(done << 20)), Ok(peer.clone())], Duration::from_millis(10 * done))
        })
    }

    #[test]
    fn an_empty_server_and_a_lost_drive_show_their_total_their_rate_and_the_time_left() {
        let empty =
            |stored_bytes| Health { loss: Some(Loss::Empty), stored_bytes, files: 9, ..Health::default() };
        let drive = |done| DriveHealth { owed_bytes: (4000 << 20) - done, ..DriveHealth::default() };
        let expected = [
            Some("[                    ] rebuilt 0 bytes of 4.2 GB".to_owned()),
            Some("[#####               ] rebuilt 1.0 GB of 4.2 GB, 104.9 MB/s, about 30 s left".to_owned()),
            None,
        ];
        assert_eq!(lines(empty), expected);
        assert_eq!(lines(|done| Health { drives: vec![drive(done)], ..Health::default() }), expected);
    }
}
