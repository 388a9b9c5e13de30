// Seeded commands of several sessions under faults, compared with a model.

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	newUID  = regexp.MustCompile(`\[(?:APPEND|COPY)UID [\d ]* (\d+)\]`)
	fetched = regexp.MustCompile(`(?s)UID (\d+) FLAGS \((.*?)\).*Subject: (\S+)`)
	folders = []string{inbox, "Archive"}
)

// A model has the subject and the flag of each message, under its folder and UID.
type model map[string][2]string

// An actor is a mail program with connections in several regions. It touches only the messages that it has stored.
type actor struct {
	t        *testing.T
	random   *rand.Rand
	sessions map[string][]*client
	mail     model
}

// do sends a command to any session that has the folder open, and returns the UID that it has made.
func (a *actor) do(folder, command string) string {
	responses := a.sessions[folder][a.random.IntN(len(a.sessions[folder]))].do(command)
	if !strings.HasPrefix(responses[len(responses)-1], "t OK") {
		a.t.Errorf("%s: %q", command, responses)
	}
	return append(newUID.FindStringSubmatch(strings.Join(responses, "")), "", "")[1]
}

func (a *actor) step(name string) {
	places, target := slices.Sorted(maps.Keys(a.mail)), folders[a.random.IntN(2)]
	add := func(uid string, message [2]string) {
		if _, isTaken := a.mail[target+" "+uid]; uid == "" || isTaken {
			a.t.Errorf("%v got the UID %q", message, uid)
		}
		a.mail[target+" "+uid] = message
	}
	choice := a.random.IntN(6)
	if choice > 3 || len(places) == 0 {
		add(a.do(inbox, appending(target, "Subject: "+name+"\r\n\r\n")), [2]string{name, ""})
		return
	}
	place := places[a.random.IntN(len(places))]
	switch folder, uid, _ := strings.Cut(place, " "); choice {
	case 0:
		add(a.do(folder, "UID COPY "+uid+" "+target), a.mail[place])
	case 1:
		add(a.do(folder, "UID MOVE "+uid+" "+target), a.mail[place])
		delete(a.mail, place)
	case 2:
		a.do(folder, "UID STORE "+uid+" FLAGS ("+name+")")
		a.mail[place] = [2]string{a.mail[place][0], name}
	case 3:
		a.do(folder, "UID STORE "+uid+` +FLAGS (\Deleted)`)
		a.do(folder, "UID EXPUNGE "+uid)
		delete(a.mail, place)
	}
}

// This test is not parallel, so the others wait until its faults are over.
func TestSessionsInSeveralRegionsAgreeWithAModel(t *testing.T) {
	address, actors := newUser(t), make([]*actor, 4)
	login(t, usEast, address).is("CREATE Archive")
	var acting sync.WaitGroup
	for n := range actors {
		a := &actor{t, rand.New(rand.NewPCG(74, uint64(n))), map[string][]*client{}, model{}}
		for session := range 4 {
			c, folder := login(t, (n+session)%5, address), folders[session%2]
			c.has("SELECT "+folder, "t OK")
			a.sessions[folder] = append(a.sessions[folder], c)
		}
		actors[n] = a
	}
	for round, fault := range [][2]string{{"dark us-east", "heal"}, {"kill us-west-gateway", "start us-west-gateway"}, {"kill us-central-1", "start us-central-1"}} {
		for n, a := range actors {
			acting.Go(func() {
				for step := 0; step < 10 && !t.Failed(); step++ {
					a.step(fmt.Sprintf("m%d-%d-%d", n, round, step))
				}
			})
		}
		for _, words := range fault {
			time.Sleep(time.Second)
			run(t, quorateProgram, append([]string{"fault", "--dir", demoData}, strings.Fields(words)...)...)
		}
		acting.Wait()
	}

	want, count := model{}, 0
	for _, a := range actors {
		maps.Copy(want, a.mail)
		count += len(a.mail)
	}
	for _, a := range actors {
		got := model{}
		for folder, sessions := range a.sessions {
			sessions[0].has("NOOP", "t OK")
			for _, response := range sessions[0].do("UID FETCH 1:* (FLAGS BODY.PEEK[])") {
				if match := fetched.FindStringSubmatch(response); match != nil {
					got[folder+" "+match[1]] = [2]string{match[3], match[2]}
				}
			}
		}
		if !maps.Equal(got, want) || len(got) != count {
			t.Fatalf("a session has\n%v, and the model %d:\n%v", got, count, want)
		}
	}
}
