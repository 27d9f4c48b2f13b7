package whole

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const (
	callTime = 30 * time.Second
	// HealTime is how long a cluster has to become whole, besides [Options.DeadAfter].
	HealTime = 90 * time.Second
	// steadyTime is how long it must look whole, since its status may be a little old.
	steadyTime = 2 * time.Second
)

// Call sends one request to a machine with the admin key, and decodes a 2xx's JSON into answer, unless that is nil. A *[]byte is given the body as it is.
// Any other status is an error, and so is a change that is pending. Headers are given as pairs of a name and a value.
func (m *Machine) Call(method, path, body string, answer any, headers ...string) error {
	_, err := m.call(method, path, body, answer, headers...)
	return err
}

func (m *Machine) call(method, path, body string, answer any, headers ...string) (http.Header, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTime)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, m.URL()+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+m.cluster.key)
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp, err := (&http.Transport{DialContext: m.cluster.outside.dial, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	switch raw, wantsRaw := answer.(*[]byte); {
	case err != nil:
	case resp.StatusCode/100 != 2, resp.StatusCode == http.StatusAccepted && strings.HasPrefix(string(text), `{"waiting_for"`):
		err = fmt.Errorf("%s %s at %v: %d %s", method, path, m, resp.StatusCode, strings.TrimSpace(string(text)))
	case wantsRaw:
		*raw = text
	case answer != nil:
		err = json.Unmarshal(text, answer)
	}
	return resp.Header, err
}

// Change is [Machine.Call] with a new Idempotency-Key, and the cluster's time as both of its dates.
func (m *Machine) Change(method, path, body string, answer any) error {
	header, err := m.call(http.MethodGet, "/v1/tables", "", nil)
	if err != nil {
		return err
	}
	now := header.Get("Tidemark-Time")
	return m.Call(method, path, body, answer, "Idempotency-Key", rand.Text(), "Tidemark-Sent", now, "Tidemark-First-Sent", now)
}

// Any calls f with each running machine in turn, until it succeeds.
func (c *Cluster) Any(f func(*Machine) error) error {
	failures := errors.New("no node could do it")
	for _, m := range c.Machines() {
		if m.Running() && !m.paused() {
			err := f(m)
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// Must repeats [Cluster.Any] until it succeeds, and ends the story if it has not within [HealTime].
func (c *Cluster) Must(f func(*Machine) error) {
	var err error
	if !Await(HealTime, func() bool { err = c.Any(f); return err == nil }) {
		c.Fatalf("%w", err)
	}
}

func (c *Cluster) init() {
	var admin struct{ Key string }
	c.Must(func(m *Machine) error { return m.callWithSecret(http.MethodPost, "/v1/init", "", &admin) })
	c.key = admin.Key
}

// Status returns the cluster's status, and ends the story if none can be had.
func (c *Cluster) Status() (status client.Status) {
	c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/status", "", &status) })
	return status
}

// Oracle returns the machine that leads the meta group.
func (c *Cluster) Oracle() *Machine {
	for _, n := range c.Status().Nodes {
		if i := slices.IndexFunc(c.Storage, func(m *Machine) bool { return m.advertises(n) }); n.Oracle && i >= 0 {
			return c.Storage[i]
		}
	}
	c.Fatalf("the status names no machine as the meta leader")
	return nil
}

func (m *Machine) paused() (held bool) {
	m.cluster.net.change(func() { held = m.host.held })
	return held
}

func (m *Machine) advertises(n client.Node) bool { return n.URL == "http://"+addrOf(m.Name()) }

// ID returns the id of the latest member that has a machine's name.
func (c *Cluster) ID(m *Machine) uint32 {
	for _, n := range slices.Backward(c.Status().Nodes) {
		if m.advertises(n) {
			return n.ID
		}
	}
	c.Fatalf("no member has the name of %v", m)
	return 0
}

// Remove asks for a member to be drained and removed. It does not wait for that.
func (c *Cluster) Remove(id uint32) {
	c.Note("remove a node", ": ", id)
	c.Must(func(m *Machine) error { return m.Change(http.MethodDelete, fmt.Sprint("/v1/nodes/", id), "", nil) })
}

// Vouch gives the operator's word that no running node's disk has gone back.
func (c *Cluster) Vouch() {
	c.Note("vouch for the disks")
	c.Must(c.vouchAt)
}

// VouchThrough gives that word for the nodes that one machine reaches.
func (c *Cluster) VouchThrough(m *Machine) {
	c.Note("vouch for the disks")
	c.Must(func(*Machine) error { return c.vouchAt(m) })
}

func (c *Cluster) vouchAt(m *Machine) error {
	var runs json.RawMessage
	if err := m.callWithSecret(http.MethodGet, "/v1/nodes/vouch", "", &runs); err != nil {
		return err
	}
	return m.callWithSecret(http.MethodPost, "/v1/nodes/vouch", string(runs), nil)
}

// GiveUp gives the operator's word that a member will never run again.
func (c *Cluster) GiveUp(id uint32) {
	c.Note("give a node up", ": ", id)
	c.Must(func(m *Machine) error {
		return m.callWithSecret(http.MethodPost, fmt.Sprint("/v1/nodes/", id, "/give-up"), "", nil)
	})
}

// CanStop reports whether the cluster says that it would serve without a member.
func (c *Cluster) CanStop(id uint32) bool {
	var check client.StopCheck
	err := c.Any(func(m *Machine) error {
		return m.Call(http.MethodGet, fmt.Sprint("/v1/nodes/can-stop?ids=", id), "", &check)
	})
	return err == nil && check.CanStop
}

func (m *Machine) callWithSecret(method, path, body string, answer any) error {
	return m.Call(method, path, body, answer, "Authorization", "Bearer "+client.SecretProof([]byte(Secret)))
}

// Flaw says what is wrong, unless every machine serves and every range has all of its replicas.
func (c *Cluster) Flaw() error {
	for _, m := range c.Machines() {
		if err := m.Call(http.MethodGet, "/healthz", "", nil); err != nil {
			return fmt.Errorf("%v does not serve: %w", m, err)
		}
	}
	var status client.Status
	if err := c.Any(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/status", "", &status) }); err != nil {
		return err
	}
	if status.UnderReplicated > 0 {
		text, _ := json.Marshal(status) // it was decoded from JSON
		return fmt.Errorf("%d ranges lack a replica: %s", status.UnderReplicated, text)
	}
	return nil
}

// WholeWithin waits until the cluster has had no [Cluster.Flaw] for a while, or else returns the last.
func (c *Cluster) WholeWithin(limit time.Duration) (flaw error) {
	since := time.Now()
	if Await(limit+steadyTime, func() bool {
		if err := c.Flaw(); err != nil {
			since, flaw = time.Now(), err
		}
		return time.Since(since) >= steadyTime
	}) {
		c.Note("the cluster is whole")
		return nil
	}
	return flaw
}

// AwaitWhole ends the story unless the cluster becomes whole, and serves.
func (c *Cluster) AwaitWhole() {
	if flaw := c.WholeWithin(c.DeadAfter + HealTime); flaw != nil {
		c.Fatalf("the cluster has not become whole: %w", flaw)
	}
	c.MustServe(HealTime)
}
