//! What the model keeps of each machine, and the steps that it can take.

pub const TERMS: u8 = 2;
pub const CLONE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Variant {
    AsBuilt,
    TrustsEveryStart,
    NoFence,
    StampTrailsTheAcknowledgement,
    StampIsValidBeforeConfirmation,
    TrustsAWitnessedCleanStop,
    RevertedWithItsMemory,
    TrustsAVoterThatASnapshotMakes,
    ConfirmsAnOnlyVoter,
    AFenceStaysWithItsWitnesses,
}

/// What a disk says of its machine's place in the group.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Seat {
    #[default]
    OneOfThree,
    /// The group had yet to move here.
    Spare,
    /// The group had yet to grow.
    OnlyVoter,
}

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub variant: Variant,
    /// Whose images are taken.
    pub images: &'static [usize],
    /// Any other seat makes them images from before all that the model does.
    pub seat_in_images: Seat,
    pub clones: bool,
    /// An image may be an original that stays beside its stamp, and its machine's peers may be replaced so many times.
    pub replacements: u8,
    pub restarts: u8,
    /// A loss is tolerated once no disk in use holds the acknowledged value.
    pub excuses_no_copy: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Disk {
    pub seat: Seat,
    pub term: u8,
    pub has_voted: bool,
    pub entry_term: u8,
    pub value: u8,
    /// A bit for each unproved start that wrote to it, and the latest.
    pub starts: u8,
    pub start: u8,
    /// The fence: the start of each peer that it last confirmed.
    pub confirmed: [u8; 3],
    pub saw_clean_stop: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub enum Role {
    #[default]
    Follower,
    Asking {
        linked: u8,
        reported: u8,
        term: u8,
        floor: u8,
    },
    Behind {
        floor: u8,
    },
    Candidate,
    Leader {
        voter: u8,
        value: u8,
        acks: u8,
    },
}

#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Machine {
    pub disk: Disk,
    pub role: Role,
    pub has_stamp: bool,
}

#[derive(Clone, Copy, Default, Hash)]
pub enum Image {
    #[default]
    Untaken,
    /// `behind` counts the syncs since, up to two.
    Taken {
        copy: Machine,
        behind: u8,
    },
    Used,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub machines: [Machine; 4],
    pub has_clone: bool,
    pub images: [Image; 2],
    pub restarts: u8,
    pub replacements: u8,
    pub starts: u8,
    pub values: u8,
    pub acknowledged: u8,
    pub clean_stop: Option<Disk>,
    pub is_broken: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Campaign(usize),
    Vote { candidate: usize, voter: usize, heard: bool },
    Append { leader: usize, to: usize, heard: bool },
    Link { asker: usize, peer: usize },
    Confirm { asker: usize, peer: usize },
    Kill(usize),
    PowerLoss(usize),
    CleanStop(usize),
    Redeem { asker: usize, peer: usize },
    TakeImage(usize),
    RollBackMachine(usize),
    RollBackVolume(usize),
    BootClone(usize),
    MoveToACopy(usize),
    MoveBack(usize),
    Replace { leader: usize, peer: usize },
}
