// `make mail`: Quorate's demo, with a mail server beside each region's gateway.

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	demoProject  = "demo"
	demoUser     = "ada@example.com"
	otherUser    = "bob@example.com"
	demoPassword = "quorate"
)

// settings are the contents of mail.json.
type settings struct {
	User     string   `json:"user"`
	Password string   `json:"password"`
	Servers  []server `json:"servers"`
}

type server struct {
	Region string `json:"region"`
	SMTP   string `json:"smtp"`
	IMAP   string `json:"imap"`
}

type gateway struct{ Region, Endpoint string }

func demo(quorate string, flags []string, smtpPort, imapPort int) error {
	dir := demoDir(flags)
	path := filepath.Join(dir, "mail.json")
	// A demo that runs has a lock on its file. One that was killed has left the file behind.
	if old, err := os.Open(path); err == nil {
		defer old.Close()
		if lock(old) != nil {
			return fmt.Errorf("a mail demo is running in %s already", dir)
		}
		if _, err := os.Stat(filepath.Join(dir, "demo.json")); err != nil {
			return fmt.Errorf("%s is no demo's folder, and a demo would take its mail.json. Choose another --dir", dir)
		}
		os.Remove(path)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	began := time.Now()
	cluster := child(ctx, quorate, append([]string{"demo", "--gateways"}, flags...)...)
	cluster.Stdout = os.Stdout
	ended := make(chan error, 1)
	go func() {
		ended <- cluster.Run()
		stop()
	}()

	var err error
	if gateways := awaitGateways(ctx, dir, began); gateways != nil {
		err = runServers(ctx, gateways, path, smtpPort, imapPort)
	}
	stop()
	if failure := <-ended; !errors.Is(failure, context.Canceled) {
		err = errors.Join(err, failure)
	}
	return err
}

func demoDir(flags []string) string {
	for n, flag := range flags {
		if dir, found := strings.CutPrefix(flag, "--dir="); found {
			return dir
		} else if n > 0 && flags[n-1] == "--dir" {
			return flag
		}
	}
	return "demo-data"
}

func lock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// child prepares a process that ends with ctx, or with this process.
func child(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
	return command
}

// awaitGateways ignores a cluster.json that an earlier demo has left. It returns nil if ctx ends first.
func awaitGateways(ctx context.Context, dir string, began time.Time) []gateway {
	path := filepath.Join(dir, "cluster.json")
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		var cluster struct{ Gateways []gateway }
		if file, err := os.Stat(path); err == nil && file.ModTime().After(began) && readJSON(path, &cluster) == nil {
			return cluster.Gateways
		}
	}
	return nil
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// runServers keeps a server for each gateway, and their settings in path, until ctx ends.
func runServers(ctx context.Context, gateways []gateway, path string, smtpPort, imapPort int) error {
	db := connect(gateways[0].Endpoint, demoProject)
	if err := errors.Join(db.account(demoUser).register(demoPassword), db.account(otherUser).register(demoPassword)); err != nil {
		return err
	}
	all := settings{User: demoUser, Password: demoPassword}
	for n, gateway := range gateways {
		s, err := startServer(ctx, gateway, nthPort(smtpPort, n), nthPort(imapPort, n))
		if err != nil {
			return fmt.Errorf("the mail server of %s did not start: %w", gateway.Region, err)
		}
		all.Servers = append(all.Servers, s)
	}
	fmt.Printf("\nSettings for a mail program, with no encryption and a normal password:\n\n")
	fmt.Printf("  User        %s (or %s)\n  Password    %s\n", demoUser, otherUser, demoPassword)
	for _, s := range all.Servers {
		fmt.Printf("  %-11s SMTP %s   IMAP %s\n", s.Region, s.SMTP, s.IMAP)
	}

	file, err := os.CreateTemp(filepath.Dir(path), "mail.json-")
	if err != nil {
		return err
	}
	defer file.Close()
	defer os.Remove(path)
	if err := errors.Join(lock(file), json.NewEncoder(file).Encode(all), os.Rename(file.Name(), path)); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func nthPort(first, n int) string {
	if first == 0 {
		return "0"
	}
	return fmt.Sprint(first + n)
}

func startServer(ctx context.Context, gateway gateway, smtpPort, imapPort string) (server, error) {
	s := server{Region: gateway.Region}
	process := child(ctx, os.Args[0], "serve", "-gateway", gateway.Endpoint, "-smtp", smtpPort, "-imap", imapPort)
	output, err := process.StdoutPipe()
	if err == nil {
		err = process.Start()
	}
	if err == nil {
		_, err = fmt.Fscanln(output, &s.SMTP, &s.IMAP)
	}
	return s, err
}
