//! The operator's word that some workers are dead, which nobody else can tell from silence.
//!
//! The word is swapped into the store's copy of the view. So whoever writes the next view has read it,
//! and it can name no later life of a worker. `consensus/burying.rs` has what members make of it.

use crate::consensus::Stored;
use crate::view::{Peer, View};

/// Why the word is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsaid {
    #[error(
        "the store has no view of this job, so check its name. If the store has lost the view, the \
         dead may have made later steps, and the job must resume from a checkpoint"
    )]
    NoView,
    #[error(
        "the store is doubted, so the dead may have made later steps that it has lost. A ring that \
         steps ends the doubt within seconds. One that cannot must resume from a checkpoint"
    )]
    Doubted,
    #[error("the job is in lockstep, and needs all its workers; start it again without those")]
    Lockstep,
    #[error("the job has no such worker; `ringsum status` lists its workers and their hosts")]
    Nobody,
    #[error("no member would be left to go on; resume the job from a checkpoint")]
    Everybody,
}

/// The view to swap in, at the version of `stored`, to say that these workers are dead. It replaces
/// any earlier word, which may have been false.
pub fn say_gone(stored: &Stored, is_gone: impl Fn(&Peer) -> bool) -> Result<View, Unsaid> {
    let view = stored.view.as_deref().ok_or(Unsaid::NoView)?;
    // The swap would wipe the doubt.
    if stored.may_be_rolled_back {
        return Err(Unsaid::Doubted);
    }
    if view.is_lockstep {
        return Err(Unsaid::Lockstep);
    }
    if !view.workers().any(&is_gone) {
        return Err(Unsaid::Nobody);
    }
    if view.members.iter().all(|member| is_gone(&member.worker)) {
        return Err(Unsaid::Everybody);
    }
    let said_gone = view.workers().filter(|it| is_gone(it)).map(|it| it.incarnation).collect();
    Ok(View { said_gone, ..view.clone() })
}
