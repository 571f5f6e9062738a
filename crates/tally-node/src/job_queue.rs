//! The jobs that wait for a worker, taken round-robin by name and in order within a name.
//!
//! Verification keeps a job queued for each worker of each shard. In one FIFO queue, the short jobs
//! that a receipt waits for would wait behind all of those. See `journal/receipt-tail.md`.

use std::collections::VecDeque;

pub(crate) struct JobQueue<T> {
    /// The names that have a job, in the order of their turns.
    queues: VecDeque<(&'static str, VecDeque<T>)>,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self {
            queues: VecDeque::new(),
        }
    }
}

impl<T> JobQueue<T> {
    pub fn push(&mut self, name: &'static str, job: T) {
        match self.queues.iter_mut().find(|(other, _)| *other == name) {
            Some((_, jobs)) => jobs.push_back(job),
            None => self.queues.push_back((name, VecDeque::from([job]))),
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let (name, mut jobs) = self.queues.pop_front()?;
        let job = jobs.pop_front();
        if !jobs.is_empty() {
            self.queues.push_back((name, jobs));
        }
        job
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_waits_for_at_most_one_of_each_other_name() {
        let mut queue = JobQueue::default();
        (1..=4).for_each(|number| queue.push("verify", number));
        (10..=11).for_each(|number| queue.push("screen", number));
        queue.push("import", 20);
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        assert_eq!(order, [1, 10, 20, 2, 11, 3, 4]);
    }
}
