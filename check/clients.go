package main

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/client"
	"quorate/check/demo"
	"quorate/check/history"
	"quorate/check/hostile"
	"quorate/check/load"
)

// clients are the ordinary and the hostile clients, with their connections, which last as long as the process.
type clients struct {
	ordinary                      *load.Load
	hostile                       *hostile.Clients
	ordinaryDialer, hostileDialer dialer
	provisional                   bool
	nodes                         atomic.Pointer[[]demo.Node]
}

func (r run) connect(nodes []demo.Node) (*clients, error) {
	c := &clients{ordinaryDialer: dialer{}, hostileDialer: dialer{}, provisional: r.provisional}
	ordinary, others, err := c.dial(nodes)
	if err != nil {
		return nil, err
	}
	if history.Offset, err = client.MeasureOffset(ordinary, r.patience); err != nil {
		return nil, err
	}
	options := load.Options{Run: strconv.FormatInt(time.Now().UnixMilli(), 36), Seed: r.seed, Rate: r.rate, Provisional: r.provisional, NodesRefuseRepeats: !r.repeatable, Banks: r.banks || r.onlyBanks, OnlyBanks: r.onlyBanks}
	kinds := strings.FieldsFunc(r.hostile, func(c rune) bool { return c == ',' })
	c.ordinary = load.New(options, ordinary)
	c.hostile, err = hostile.New(hostile.Options{Options: options, Kinds: kinds, Pause: time.Second}, others)
	return c, err
}

// use follows a change of membership.
func (c *clients) use(nodes []demo.Node) error {
	ordinary, others, err := c.dial(nodes)
	if err == nil {
		c.ordinary.SetNodes(ordinary)
		c.hostile.SetNodes(others)
	}
	return err
}

func (c *clients) dial(nodes []demo.Node) (ordinary, hostile []*client.Node, err error) {
	c.nodes.Store(&nodes)
	if ordinary, err = c.ordinaryDialer.dial(nodes); err == nil {
		// Hostile clients know every right answer, and a provisional read has none.
		isProvisional := func(node demo.Node) bool { return c.provisional && node.IsGateway() }
		hostile, err = c.hostileDialer.dial(slices.DeleteFunc(slices.Clone(nodes), isProvisional))
	}
	return ordinary, hostile, err
}

// dialer keeps one connection to each node.
type dialer map[demo.Node]*client.Node

func (d dialer) dial(nodes []demo.Node) (connections []*client.Node, err error) {
	for _, node := range nodes {
		if d[node] == nil {
			if d[node], err = client.Dial(client.Address{Name: node.Name, Region: node.Region, Endpoint: node.Endpoint, Host: node.Host, HTTP: true}); err != nil {
				return nil, err
			}
		}
		connections = append(connections, d[node])
	}
	return connections, nil
}

// metrics returns the page of metrics of each node that answers.
func (c *clients) metrics() map[string]string {
	pages := map[string]string{}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, node := range *c.nodes.Load() {
		asking.Go(func() {
			if page, err := node.Get("/metrics"); err == nil && !node.IsGateway() {
				mutex.Lock()
				defer mutex.Unlock()
				pages[node.Name] = page
			}
		})
	}
	asking.Wait()
	return pages
}
