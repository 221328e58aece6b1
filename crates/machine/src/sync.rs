//! Mutexes that keep their speed on a machine whose cores are all busy.
//!
//! A thread that finds one taken spins for a moment, and then sleeps until the mutex is free. It never yields. A thread that yields
//! stays runnable, so nobody wakes it, and it gets its core back only after other threads have had their whole time slices.

pub use std::sync::MutexGuard;
use std::sync::{self, PoisonError, TryLockError};

/// The standard library's mutex, without poisoning. A panic ends a node anyway.
#[derive(Debug, Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    /// A mutex that is free.
    pub const fn new(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }

    /// Waits for the mutex.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes the mutex if it is free.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        match self.0.try_lock() {
            Ok(guard) => Some(guard),
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Err(TryLockError::WouldBlock) => None,
        }
    }
}

/// A mutex that goes to the first thread that waits for it. A busy thread would otherwise have the mutex again before any
/// waiter had woken.
pub struct FairMutex<T> {
    /// Held by the thread that is next.
    turnstile: Mutex<()>,
    value: Mutex<T>,
}

impl<T> FairMutex<T> {
    /// A mutex that is free.
    pub const fn new(value: T) -> Self {
        Self { turnstile: Mutex::new(()), value: Mutex::new(value) }
    }

    /// Waits for the mutex.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let _next = self.turnstile.lock();
        self.value.lock()
    }

    /// Takes the mutex if it is free, and no other thread is about to take it.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        let _next = self.turnstile.try_lock()?;
        self.value.try_lock()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_thread_that_comes_straight_back_does_not_overtake_a_waiter() {
        for _ in 0..100 {
            let order = FairMutex::new(Vec::new());
            thread::scope(|scope| {
                let held = order.lock();
                scope.spawn(|| order.lock().push("waiter"));
                while order.turnstile.try_lock().is_some() {}
                drop(held);
                order.try_lock().unwrap_or_else(|| order.lock()).push("holder");
            });
            assert_eq!(*order.lock(), ["waiter", "holder"]);
        }
    }
}
