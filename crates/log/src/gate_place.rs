//! The place that a call or a transaction has at a gate, for as long as it runs.

use std::sync::Arc;

use futures::channel::oneshot::Receiver;
use parking_lot::Mutex;
use sixfold_protocol::{LogError, ServerId};

use crate::StateMachine;
use crate::engine::Engine;
use crate::session::{GateVerdict, Work};

/// Permission to put load on the servers. Dropping it lets other work begin.
pub struct GatePlace<S: StateMachine> {
    engine: Arc<Mutex<Engine<S>>>,
    gate: ServerId,
    /// Present until the place has been given.
    awaited: Option<Receiver<GateVerdict>>,
}

impl<S: StateMachine> GatePlace<S> {
    /// Waits for a place at a gate. There is none if the work must choose another gate.
    pub(crate) async fn at(
        engine: &Arc<Mutex<Engine<S>>>,
        gate: ServerId,
        work: Work,
    ) -> Result<Option<Self>, LogError> {
        let awaited = engine.lock().enter_gate(gate, work);
        let mut place = Self { engine: engine.clone(), gate, awaited };
        if let Some(awaited) = &mut place.awaited {
            let Ok(verdict) = awaited.await else { return Ok(None) };
            verdict?;
        }
        place.awaited = None;
        Ok(Some(place))
    }
}

impl<S: StateMachine> Drop for GatePlace<S> {
    fn drop(&mut self) {
        let mut engine = self.engine.lock();
        // The place may have been given after its task last ran.
        if self.awaited.take().is_none_or(|mut awaited| awaited.try_recv() == Ok(Some(Ok(())))) {
            let cx = engine.context();
            cx.sessions.leave_gate(self.gate, cx.now);
        }
    }
}
