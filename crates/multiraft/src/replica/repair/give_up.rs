//! A group's only replica gives up what it cannot read, on an operator's word.
//!
//! That changes its state outside the log. So it stops first, and [runs again](super::reread) only once a
//! checkpoint has the change. A crash before then leaves it as it was.

use flotilla_shard::LossStep;

use crate::StopReason;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

impl Replica {
    /// Whether it has yet to apply entries that an earlier process may have acknowledged. On a changed state they
    /// could have other outcomes and other positions, and the erasures and guards that name those would miss.
    pub(in crate::replica) fn has_yet_to_replay(&self) -> bool {
        self.consensus.entries().applied() < self.inherited_through
    }

    /// It may do only part of the step, so the caller repeats this until that [is stored](LossStep::is_stored).
    pub(in crate::replica) fn give_up(&mut self, step: &LossStep, env: &Env, out: &mut Outbox) {
        let is_alone = self.others().next().is_none() && self.log_only().is_none();
        let stops = !matches!(step, LossStep::Save { stops: false, .. });
        if !is_alone
            || stops && self.has_yet_to_replay()
            || step.replica() != self.state.slot_range()
        {
            return;
        }
        if stops {
            self.stop(StopReason::Damaged, env, out);
        }
        let losses = match step {
            LossStep::Take(losses) => losses,
            LossStep::Save { at, .. } => {
                at.get_or_init(|| self.state.counter());
                if !self.state.is_stored() {
                    (out.to_save.has_replayed, out.to_save.awaits_checkpoint) = (true, true);
                }
                return;
            }
        };
        // A fetch would bring values from before.
        let stopped =
            self.stopped.as_mut().filter(|it| it.reason == StopReason::Damaged && !self.fetching);
        if let Some(stopped) = stopped
            && self.state.take_losses(losses)
        {
            stopped.has_given_up = true;
            (out.to_save.has_replayed, out.to_save.awaits_checkpoint) = (true, true);
            self.reread.iter_mut().for_each(|it| it.hurry(env.now));
        }
    }
}
