//! The kinds of fault, and of the failures that they may cause.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// A process dies between two of its next few effects.
    Crash,
    /// Processes die, and their hosts answer nobody.
    PowerLoss,
    /// A process dies, and its residual file is gone or comes from a backup.
    LostFile,
    OldFile,
    /// Workers are started on fresh hosts, while their old processes live on, cut off.
    Double,
    Pause,
    Storm,
    PairPartition,
    Split,
    Flap,
    FalseSuspicion,
    /// It is down, or only takes no writes.
    StoreOutage,
    /// Some workers' calls reach the store, but its answers are lost.
    StoreUnheard,
    /// It comes back empty, or with a view of an earlier run.
    StoreForgets,
    /// The store comes back with a view that it once held.
    OldStore,
    BadGradient,
    Diverge,
    Hang,
    Withdraw,
    Close,
    Leave,
    /// A worker asks for a flush.
    Flush,
    /// Every script that comes to a certain round loads a checkpoint there.
    Rollback,
    WriteOff,
    Newcomer,
    /// Half the time, it resumes from a checkpoint.
    JobRestart,
    /// Some work never ends. Only rough schedules draw this and the next two.
    Stall,
    /// Up to as many newcomers as the job has workers come at once.
    Crowd,
    /// A bit of a residual flips, or it has grown so large that the sum overflows.
    Rot,
    /// Many workers leave for good. Only the schedules of fleets draw this and the next three.
    Shrink,
    /// Many hosts lose power, and may stay down.
    LostHall,
    /// The operator says that the dead are gone.
    TrueWord,
    /// The same of many that are only cut off. The store forgets nothing after that.
    FalseWord,
}

/// Work that never ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stuck {
    Job,
    Settlement,
    /// The caller's, to save or load its model.
    Callback,
}

/// Why a worker may end itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Namesake,
    NonFinite,
    OtherBits,
    Deadlock,
    LeftInARollback,
    MissedCheckpoint,
    TooFarBehind,
    Stuck,
    JobGone,
    LastRoundLost,
    OnlyLeavers,
    NoDonor,
}

impl Harm {
    #[rustfmt::skip]
    pub const ALL: [Self; 26] = [
        Self::Crash, Self::PowerLoss, Self::LostFile, Self::OldFile, Self::Double, Self::Pause,
        Self::Storm, Self::PairPartition, Self::Split, Self::Flap, Self::FalseSuspicion,
        Self::StoreOutage, Self::StoreUnheard, Self::StoreForgets, Self::OldStore,
        Self::BadGradient, Self::Diverge, Self::Hang, Self::Withdraw, Self::Close, Self::Leave,
        Self::Flush, Self::Rollback, Self::WriteOff, Self::Newcomer, Self::JobRestart,
    ];

    /// Whether, while it lasts, some worker cannot reach another or the store.
    pub(crate) fn keeps_apart(self) -> bool {
        let of_store = [Self::StoreOutage, Self::StoreUnheard, Self::StoreForgets, Self::OldStore];
        let of_links = [Self::Storm, Self::PairPartition, Self::Split, Self::Flap];
        of_store.contains(&self)
            || of_links.contains(&self)
            || matches!(self, Self::Pause | Self::PowerLoss)
    }

    /// Whether it can neither kill a worker, nor silence a leaver's last words.
    pub(crate) fn is_gentle(&self) -> bool {
        matches!(self, Self::Leave | Self::StoreForgets)
    }
}

/// The last fault of a schedule in lockstep, which strikes a ring that is calm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ordeal {
    /// Before that: what the random faults have left.
    Aftermath,
    /// These six must be waited out.
    ShortPause,
    ShortCut,
    /// Two neighbours cannot reach each other, and both reach the rest.
    ShortPartition,
    Resets,
    /// Two spells of those, with steps between them for longer than the patience.
    Relapse,
    Busy,
    /// All close after one step. One goes on for long before it does, and another is away a while.
    End,
    Death,
    /// The worker that dies takes the store with it.
    DeathWithStore,
    Vanishing,
    LongPause,
    LongCut,
    /// Every chunk that one worker is sent breaks its link.
    BadCard,
    /// One worker keeps its links, and can open no connection for a collective.
    NoDials,
    Hang,
    EarlyClose,
}

impl Ordeal {
    #[rustfmt::skip]
    pub const ALL: [Self; 16] = [
        Self::ShortPause, Self::ShortCut, Self::Resets, Self::Busy, Self::End, Self::Death,
        Self::DeathWithStore, Self::Vanishing, Self::LongPause, Self::LongCut, Self::BadCard,
        Self::Hang, Self::EarlyClose, Self::Relapse, Self::NoDials, Self::ShortPartition,
    ];

    pub(crate) fn is_a_cut(self) -> bool {
        matches!(self, Self::LongCut | Self::Vanishing)
    }

    pub(crate) fn strikes_one(self) -> bool {
        matches!(self, Self::DeathWithStore | Self::BadCard | Self::NoDials | Self::EarlyClose)
    }

    pub(crate) fn outlasts_patience(self) -> bool {
        self.is_a_cut() || matches!(self, Self::LongPause | Self::BadCard | Self::NoDials)
    }
}
