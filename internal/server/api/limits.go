package api

// What one request may hold.
const (
	maxTxnBytes     = 16 << 20
	maxControlBytes = 1 << 20 // of any other body
	maxPageBytes    = 4 << 20
)

// defaultPartnerExports keeps one partner's runaway job from taking all of the cluster's exports.
const defaultPartnerExports = 64

// What a node takes on at once. Beyond that it answers 429.
const (
	maxCalls              = 8192     // that read or write rows, and as many others
	maxStreams            = 1024     // each also counts as a call for as long as it is open
	maxBodyBytesInFlight  = 64 << 20 // of short requests, and of rows on their way out
	maxDownloads          = 2048
	maxDownloadsPerExport = 128 // far above what download tools open; it keeps one export from taking all
)

// What one key may take of that, so that a runaway job leaves room for live traffic and for other partners.
const (
	maxDownloadsPerKey = maxDownloads / 2
	maxCallsPerPartner = maxCalls / 8
	// maxPartnerBodyBytes has room for a slice with the longest conditions, and keeps them out of the room for large transactions.
	maxPartnerBodyBytes = 64 << 10
)
