package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"compare/wan"
)

// MongoPort is the port of the first replica set, and the others follow it.
const MongoPort = 27017

// MongoDB is so many replica sets, each with a member in every region; home is the folder install.sh filled.
func MongoDB(home string, sets int) System {
	var ports []int
	for set := range sets {
		ports = append(ports, MongoPort+set)
	}
	return System{ports, MongoPort, func(i int, dir string) (servers []*exec.Cmd, _ error) {
		for set, port := range ports {
			data := filepath.Join(dir, fmt.Sprint(set))
			if err := os.Mkdir(data, 0o700); err != nil {
				return nil, err
			}
			servers = append(servers, exec.Command(filepath.Join(home, "mongodb/bin/mongod"),
				fmt.Sprint("--replSet=set", set), "--bind_ip="+wan.IP(i), fmt.Sprint("--port=", port), "--dbpath="+data,
				"--nounixsocket", "--quiet", "--slowms=60000", "--oplogSize=990",
				fmt.Sprint("--wiredTigerCacheSizeGB=", 2.0/float64(sets)),
				"--wiredTigerEngineConfigString=log=(prealloc=false,file_max=20MB)",
				// The messages do not compress, and the rest is work that the other stores do not do.
				"--networkMessageCompressors=disabled",
				"--wiredTigerJournalCompressor=none",
				"--wiredTigerCollectionBlockCompressor=none",
				"--setParameter=diagnosticDataCollectionEnabled=false",
				"--setParameter=ttlMonitorEnabled=false",
				"--setParameter=mirrorReads={samplingRate: 0}",
				"--setParameter=oplogNetworkTimeoutBufferSeconds=1"))
		}
		return servers, nil
	}}
}
