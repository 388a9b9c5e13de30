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

// Quorate is one node in each region, with the default settings. Like the
// others, it runs without TLS.
func Quorate(binary string) System {
	const peerPort, clientPort = 9081, 8081
	var regions, founders string
	for i, name := range wan.Regions {
		regions += fmt.Sprintf("%q, ", name)
		founders += fmt.Sprintf("{ name = %[1]q, region = %[1]q, address = %[2]q }, ", name, wan.Addr(i, peerPort))
	}
	return System{peerPort, clientPort, func(i int, dir string) (*exec.Cmd, error) {
		file := filepath.Join(dir, "node.toml")
		config := fmt.Sprintf(quorateConfig, wan.Regions[i], wan.Addr(i, clientPort), wan.Addr(i, peerPort), regions, founders)
		// The shell becomes the node, so the process that is measured and stopped is the node itself.
		// The baseline release has no `cluster create` and needs --create, which later ones ignore.
		script := `"$0" cluster create --config "$1" & exec "$0" node --config "$1" --create`
		return exec.Command("sh", "-c", script, binary, file), os.WriteFile(file, []byte(config), 0o600)
	}}
}
