package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"compare/wan"
)

const quorateConfig = `name = %[1]q
region = %[1]q
data = "data"
counter_dir = "."
client_listen = %[2]q
peer_listen = %[3]q

[cluster]
id = "compare"
regions = [%[4]s]
shards = 256
founders = [%[5]s]
`

const quoratePeerPort, quorateNodePort, quorateGatewayPort = 9081, 8081, 8080

// Quorate is one node and one gateway in each region, with the default settings. Like the
// others, it runs without TLS.
func Quorate(binary string) System {
	// The shell becomes the node, so the process that is measured and stopped is the node itself.
	nodes := quorateNodes(binary, `"$0" cluster create --config "$1" & exec "$0" node --config "$1"`)
	return System{[]int{quoratePeerPort, quorateNodePort}, quorateGatewayPort, func(i int, dir string) ([]*exec.Cmd, error) {
		commands, err := nodes.Commands(i, dir)
		return append(commands, exec.Command(binary, "gateway", "--list=commits", "--region="+wan.Regions[i],
			"--listen="+wan.Addr(i, quorateGatewayPort), "--nodes="+wan.Addr(i, quorateNodePort))), err
	}}
}

// FirstQuorate is the first version, whose nodes created their cluster.
func FirstQuorate(binary string) System {
	return quorateNodes(binary, `exec "$0" node --config "$1" --create`)
}

func quorateNodes(binary, script string) System {
	var regions, founders string
	for i, name := range wan.Regions {
		regions += fmt.Sprintf("%q, ", name)
		founders += fmt.Sprintf("{ name = %[1]q, region = %[1]q, address = %[2]q }, ", name, wan.Addr(i, quoratePeerPort))
	}
	return System{[]int{quoratePeerPort}, quorateNodePort, func(i int, dir string) ([]*exec.Cmd, error) {
		file := filepath.Join(dir, "node.toml")
		config := fmt.Sprintf(quorateConfig, wan.Regions[i], wan.Addr(i, quorateNodePort), wan.Addr(i, quoratePeerPort), regions, founders)
		return []*exec.Cmd{exec.Command("sh", "-c", script, binary, file)}, os.WriteFile(file, []byte(config), 0o600)
	}}
}
