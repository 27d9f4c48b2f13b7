package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	rollingUpgrade = "rolling-upgrade"
	// lastUse outlasts a partner's rest between being given a resume token and using it.
	lastUse = 8 * time.Second
)

// roll restarts some nodes as the manual says, each after a change to how it is started.
func (n *nemesis) roll(ctx context.Context, nodes []*localcluster.Node, change func(*localcluster.Node)) error {
	for _, node := range nodes {
		err := node.Stop()
		change(node)
		if err := errors.Join(err, node.Restart(ctx)); err != nil {
			return err
		}
		if err := n.awaitGate(ctx); err != nil {
			return err
		}
	}
	return nil
}

// awaitGate waits, as the manual does, for one status that shows a whole cluster. The clients keep creating tables, so it seldom looks so for long.
func (n *nemesis) awaitGate(ctx context.Context) (flaw error) {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	for pause := time.Second; sleep(ctx, pause); pause = 100 * time.Millisecond {
		flaw = n.flaw(ctx, &injection{})
		if flaw == nil {
			return nil
		}
	}
	return errors.Join(ctx.Err(), flaw)
}

// rollingUpgrade takes every node to the next release, back, and forward again, and then finishes the upgrade. After the first time, it only restarts them.
func (n *nemesis) rollingUpgrade(ctx context.Context, b *injection) error {
	nodes := n.everyone()
	install := func(binary string, on []*localcluster.Node) func() error {
		return func() error {
			b.Shuffle(len(on), func(i, j int) { on[i], on[j] = on[j], on[i] })
			return n.roll(ctx, on, func(node *localcluster.Node) { node.Command[0] = binary })
		}
	}
	finish := func(want int) func() error {
		return func() error {
			if n.hasLogged(rehearsed) {
				return errors.New("a command of the next version was applied before the upgrade was finished")
			}
			if call := n.insist(ctx, request{method: http.MethodPost, path: "/v1/upgrade/finish"}); call.Status != want {
				return fmt.Errorf("finishing the upgrade should get %d: %v", want, call)
			}
			return nil
		}
	}
	old, next := n.binary, n.nextBinary
	n.binary = next
	if old == next {
		return n.withoutFailure(ctx, install(next, nodes))
	}
	return n.withoutFailure(ctx, install(next, nodes), install(old, nodes),
		install(next, nodes[1:]), finish(http.StatusConflict), install(next, nodes[:1]), finish(http.StatusOK),
		func() error { return n.checkFinished(ctx, b.node, old) })
}

// checkFinished makes sure that the new command is applied, and that a node cannot go back.
func (n *nemesis) checkFinished(ctx context.Context, node *localcluster.Node, old string) error {
	var refusal []byte
	err := n.roll(ctx, []*localcluster.Node{node}, func(*localcluster.Node) {
		ctx, cancel := context.WithTimeout(ctx, temptation)
		defer cancel()
		refusal, _ = exec.CommandContext(ctx, old, node.Command[1:]...).CombinedOutput() // its words are checked below
	})
	switch {
	case err != nil:
		return err
	case !bytes.Contains(refusal, []byte("has disk format")):
		return fmt.Errorf("the earlier release did not refuse an upgraded folder: %s", refusal)
	case !n.hasLogged(rehearsed):
		return errors.New("no command of the next version has been applied since the upgrade was finished")
	}
	return nil
}

func (n *nemesis) hasLogged(text string) bool {
	return slices.ContainsFunc(n.everyone(), func(node *localcluster.Node) bool {
		log, err := os.ReadFile(node.Log)
		return err == nil && bytes.Contains(log, []byte(text))
	})
}

// changeSecret takes the manual's three steps. Download URLs and tokens of the old secret stay in use until the last.
func (n *nemesis) changeSecret(ctx context.Context, _ *injection) error {
	const flag = "--accept-secret-file"
	own, other := n.cluster.SecretFile(), n.cluster.SecretFile()+".other"
	old, err := os.ReadFile(own)
	if err != nil {
		return err
	}
	step := func(uses, accepts []byte) func() error {
		return func() error {
			if err := errors.Join(os.WriteFile(own, uses, 0o600), os.WriteFile(other, accepts, 0o600)); err != nil {
				return err
			}
			return n.roll(ctx, n.everyone(), func(node *localcluster.Node) {
				node.Command = slices.DeleteFunc(node.Command, func(arg string) bool { return arg == flag || arg == other })
				if accepts != nil {
					node.Command = append(node.Command, flag, other)
				}
			})
		}
	}
	next := []byte(rand.Text())
	return n.withoutFailure(ctx, step(old, next), step(next, old), func() error { return n.renewLinks(ctx) }, step(next, nil))
}

// renewLinks asks for the present URL of every export that the plain partners know, as they must before the old secret is dropped.
func (w *workload) renewLinks(ctx context.Context) error {
	sleep(ctx, lastUse)
	for id := range w.links.Range {
		var export struct{ URL string }
		call := w.insist(ctx, request{path: fmt.Sprint("/v1/exports/", id), into: &export})
		link, err := url.Parse(export.URL)
		if err != nil || link.Path == "" {
			return fmt.Errorf("export %s has no URL: %v", id, call)
		}
		w.links.Store(id, link.Path)
	}
	sleep(ctx, firstTimeout) // for the requests that are on their way
	return nil
}
