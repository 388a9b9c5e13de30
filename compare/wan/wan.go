// Package wan emulates a five-region WAN with a user-space TCP delay relay.
//
// Each region is a network namespace that has only a loopback device. Region
// i's server listens on IP(i) in its own namespace. In the four others the
// relay listens on that address, so servers need no special configuration and
// no traffic between regions can bypass the relay.
package wan

import (
	"fmt"
	"time"
)

// N is the number of regions.
const N = 5

// Regions names the regions; everywhere else a region is an index into it.
var Regions = [N]string{"us-east", "us-central", "us-west", "eu-west", "eu-east"}

// Central is the region that is nearest to a majority.
const Central = 1

var rttMillis = [N][N]time.Duration{
	{0, 30, 65, 70, 95},
	{30, 0, 40, 95, 120},
	{65, 40, 0, 125, 150},
	{70, 95, 125, 0, 35},
	{95, 120, 150, 35, 0},
}

// RTT is the round-trip time between two healthy regions.
func RTT(a, b int) time.Duration { return rttMillis[a][b] * time.Millisecond }

// IP is the address of a region's server, the same in every namespace.
func IP(region int) string { return fmt.Sprintf("127.0.1.%d", region+1) }

// Addr is IP with a port.
func Addr(region, port int) string { return fmt.Sprintf("%s:%d", IP(region), port) }
