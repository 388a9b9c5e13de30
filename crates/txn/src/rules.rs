//! The coordinator's safety rules. A build with the feature `sabotage` can switch one off, to show that a check notices.

/// A rule on which a promise rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A transaction's primary is in the commit list before its commit leaves the gateway.
    RecordBeforeSending,
    /// An id that is not open in memory never sends mutations. Its commit would look like one that has read nothing.
    OnlyOpenTransactionsWrite,
    /// A missing record means "never sent" only if the id names this list, and the list has dropped nothing as new as the id.
    OnlyAWholeListAcquits,
    /// A commit has done nothing only if every copy of it has done nothing.
    EveryCopyCounts,
    /// A commit without mutations succeeds only once the log has checked the transaction's provisional reads.
    ProvisionalReadsAreChecked,
    /// So does a `Rollback` that finds such a transaction open.
    RollbackIsChecked,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Rule; 6] = [
        Rule::RecordBeforeSending,
        Rule::OnlyOpenTransactionsWrite,
        Rule::OnlyAWholeListAcquits,
        Rule::EveryCopyCounts,
        Rule::ProvisionalReadsAreChecked,
        Rule::RollbackIsChecked,
    ];
}
