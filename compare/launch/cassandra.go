package launch

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"compare/wan"
)

//go:embed cassandra.yaml
var cassandraYAML string

const logbackXML = `<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%-5level %date %logger{0} %msg%n</pattern></encoder>
  </appender>
  <root level="INFO"><appender-ref ref="out"/></root>
</configuration>
`

// The JDK internals that Cassandra 5.0 reaches into on Java 17.
var cassandraOpens = strings.Fields(`
	java.base/java.io java.base/java.lang java.base/java.lang.module java.base/java.lang.ref
	java.base/java.lang.reflect java.base/java.math java.base/java.net java.base/java.nio
	java.base/java.util java.base/java.util.concurrent java.base/java.util.concurrent.atomic
	java.base/jdk.internal.loader java.base/jdk.internal.math java.base/jdk.internal.misc
	java.base/jdk.internal.module java.base/jdk.internal.ref java.base/jdk.internal.reflect
	java.base/jdk.internal.util.jar java.base/sun.nio.ch
	java.management.rmi/com.sun.jmx.remote.internal.rmi java.rmi/sun.rmi.registry
	java.rmi/sun.rmi.server java.sql/java.sql jdk.management/com.sun.management.internal`)

// Cassandra is five data centres of one node each; home is the folder
// install.sh filled.
func Cassandra(home string) System {
	lib := filepath.Join(home, "cassandra/lib")
	var seeds []string
	for i := range wan.N {
		seeds = append(seeds, wan.IP(i))
	}
	return System{[]int{7000}, 9042, func(i int, dir string) ([]*exec.Cmd, error) {
		jamm, _ := filepath.Glob(filepath.Join(lib, "jamm-*.jar"))
		if len(jamm) != 1 {
			return nil, fmt.Errorf("no Cassandra in %s: run install.sh", lib)
		}
		fill := strings.NewReplacer("{ip}", wan.IP(i), "{token}", fmt.Sprint(i*100), "{seeds}", strings.Join(seeds, ","))
		conf := filepath.Join(dir, "conf")
		if err := os.MkdirAll(filepath.Join(conf, "triggers"), 0o700); err != nil {
			return nil, err
		}
		for name, text := range map[string]string{
			"cassandra.yaml":              fill.Replace(cassandraYAML),
			"cassandra-rackdc.properties": "dc=" + wan.Regions[i] + "\nrack=r1\n",
			"logback.xml":                 logbackXML,
		} {
			if err := os.WriteFile(filepath.Join(conf, name), []byte(text), 0o600); err != nil {
				return nil, err
			}
		}
		args := []string{
			"-Xms4g", "-Xmx4g", "-Xss512k", "-XX:+AlwaysPreTouch", "-XX:+PerfDisableSharedMem",
			"-XX:+UseG1GC", "-XX:MaxGCPauseMillis=300", "-XX:G1HeapRegionSize=16m",
			"-XX:MaxTenuringThreshold=2", "-XX:+UnlockExperimentalVMOptions", "-XX:G1NewSizePercent=50",
			"-javaagent:" + jamm[0],
			"-Djava.net.preferIPv4Stack=true",
			"-Djdk.attach.allowAttachSelf=true",
			"-Dcassandra-foreground=yes",
			"-Dcassandra.storagedir=" + filepath.Join(dir, "data"),
			"-cp", conf + ":" + filepath.Join(lib, "*"),
		}
		for _, pkg := range cassandraOpens {
			args = append(args, "--add-opens="+pkg+"=ALL-UNNAMED")
		}
		return []*exec.Cmd{exec.Command("java", append(args, "org.apache.cassandra.service.CassandraDaemon")...)}, nil
	}}
}
