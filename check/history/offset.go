package history

import "time"

// Offset is by how many microseconds the cluster's versions are ahead of their times, as they are after a restore.
// The record has every read_time as a version. It is set before the first client starts.
var Offset int64

// VersionAt returns the version that a commit at this time would have.
func VersionAt(at time.Time) int64 { return at.UnixMicro() + Offset }

// TimeOf returns the time of a version.
func TimeOf(version int64) time.Time { return time.UnixMicro(version - Offset) }
