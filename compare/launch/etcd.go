package launch

import (
	"os/exec"
	"path/filepath"
	"strings"

	"compare/wan"
)

// Etcd is one five-member etcd cluster; home is the folder install.sh filled.
func Etcd(home string) System {
	const peerPort, clientPort = 2380, 2379
	url := func(region, port int) string { return "http://" + wan.Addr(region, port) }
	var members []string
	for i, name := range wan.Regions {
		members = append(members, name+"="+url(i, peerPort))
	}
	return System{[]int{peerPort}, clientPort, func(i int, dir string) ([]*exec.Cmd, error) {
		return []*exec.Cmd{exec.Command(filepath.Join(home, "etcd/usr/bin/etcd"),
			"--name="+wan.Regions[i],
			"--data-dir="+filepath.Join(dir, "data"),
			"--listen-peer-urls="+url(i, peerPort),
			"--initial-advertise-peer-urls="+url(i, peerPort),
			"--listen-client-urls="+url(i, clientPort),
			"--advertise-client-urls="+url(i, clientPort),
			"--initial-cluster="+strings.Join(members, ","),
			// etcd's tuning guide: a heartbeat of about the largest round
			// trip, and an election timeout of at least ten round trips.
			"--heartbeat-interval=150",
			"--election-timeout=1500",
			"--pre-vote=true",
			"--quota-backend-bytes=8589934592",
			"--logger=zap",
			"--log-level=error", // at warn it logs every read slower than 100 ms
		)}, nil
	}}
}
