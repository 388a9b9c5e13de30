// Mail is a small mail server that keeps everything in Quorate. README.md is a guide to its files.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
)

const usage = `usage:
  mail serve [-gateway HOST:PORT] [-project NAME] [-smtp PORT] [-imap PORT]
  mail user  [-gateway HOST:PORT] [-project NAME] ADDRESS < PASSWORD
  mail demo  [-quorate PROGRAM] [-smtp PORT] [-imap PORT] [-- FLAGS OF QUORATE DEMO]`

func main() {
	if len(os.Args) < 2 {
		log.Fatal(usage)
	}
	flags := flag.NewFlagSet("mail", flag.ExitOnError)
	gateway := flags.String("gateway", "127.0.0.1:8086", "the gateway on this machine")
	project := flags.String("project", demoProject, "the project that holds the mail")
	smtpPort := flags.Int("smtp", 2525, "the port for SMTP, or 0 for a free one")
	imapPort := flags.Int("imap", 1143, "the port for IMAP, or 0 for a free one")
	quorate := flags.String("quorate", "quorate", "the program that runs the demo")
	flags.Parse(os.Args[2:])

	err := errors.New(usage)
	switch command := os.Args[1]; {
	case command == "serve" && flags.NArg() == 0:
		err = serve(connect(*gateway, *project), *smtpPort, *imapPort)
	case command == "user" && flags.NArg() == 1:
		password := bufio.NewScanner(os.Stdin)
		password.Scan()
		err = connect(*gateway, *project).account(flags.Arg(0)).register(password.Text())
	case command == "demo":
		err = demo(*quorate, flags.Args(), *smtpPort, *imapPort)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// serve prints its two addresses once it listens on them.
func serve(db *store, smtpPort, imapPort int) error {
	forSMTP, forIMAP := listen(smtpPort), listen(imapPort)
	fmt.Println(forSMTP.Addr(), forIMAP.Addr())
	failed := make(chan error)
	go func() { failed <- smtpServer(db).Serve(smtpListener{forSMTP}) }()
	go func() { failed <- imapServer(db).Serve(forIMAP) }()
	return <-failed
}

// listen takes only loopback, because the server has no TLS.
func listen(port int) net.Listener {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		log.Fatal(err)
	}
	return listener
}
