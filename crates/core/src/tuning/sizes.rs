//! The sizes of what is logged, sent and read in one step, and of what may pile up.

#[derive(Clone, Debug)]
pub struct Sizes {
    /// How much of the log is kept for a member that is away. One that is catching up gets 32 times as much.
    pub log_bytes_max: u64,
    /// How much log may pile up before the store is flushed and the log trimmed.
    pub flush_bytes: u64,
    /// With less than this free on its disk, a node refuses writes. The rest is for its own flushes and compactions.
    pub reserve_bytes: u64,
    /// How much of the stream is kept for a holder that is behind, before it must be reseeded instead.
    pub stream_bytes_max: u64,
    /// The size at which a packet is full.
    pub packet_bytes: usize,
    /// How much may be on its way to one holder, unconfirmed.
    pub in_flight_bytes_max: usize,
    /// A transaction whose writes and answer are larger than this is carried in pieces of this size.
    pub piece_bytes: usize,
    /// While more than this of committed large updates has yet to be installed, a site stages no more of its own. At
    /// twice as much it takes no more from other sites.
    pub uninstalled_bytes_max: usize,
    /// A log entry this large goes at once.
    pub entry_bytes: usize,
    /// How much of the log may be ahead of the store before the node takes on no more.
    pub backlog_bytes_max: u64,
    /// How much of the applied log, and of the stored stream, stays in memory for those that are a little behind.
    /// It is also how far a node may apply ahead of its own disk.
    pub recent_bytes: usize,
    /// The most versions, deletions included, that one step of a scan or of a reseed visits.
    pub step_versions_max: usize,
    /// A page of a scan or of the change feed ends with the row that brings it to this size.
    pub page_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            log_bytes_max: 512 << 20,
            flush_bytes: 64 << 20,
            reserve_bytes: 256 << 20,
            stream_bytes_max: 1 << 30,
            packet_bytes: 256 << 10,
            in_flight_bytes_max: 8 << 20,
            piece_bytes: 256 << 10,
            uninstalled_bytes_max: 64 << 20,
            entry_bytes: 1 << 20,
            backlog_bytes_max: 32 << 20,
            recent_bytes: 4 << 20,
            step_versions_max: 1024,
            page_bytes: 256 << 10,
        }
    }
}
