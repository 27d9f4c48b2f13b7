package faults

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	healLimit = 2 * time.Minute
	// steadyFor is how long the cluster must look whole, since its status may be a little old.
	steadyFor = 2 * time.Second
)

// awaitFlawless waits until find has found no flaw for a while, and returns when that while began. A crash ends the wait.
func (c *caller) awaitFlawless(ctx context.Context, crashes <-chan error, find func(context.Context) error) (since time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	var last error
	for since = c.record.Now(); sleep(ctx, 100*time.Millisecond); {
		select {
		case err := <-crashes:
			return since, err
		default:
		}
		if flaw := find(ctx); flaw != nil {
			since = c.record.Now()
			if ctx.Err() == nil {
				last = flaw
			}
		} else if c.record.Now()-since >= steadyFor {
			return since, nil
		}
	}
	return since, errors.Join(fmt.Errorf("not whole after %v", healLimit), last)
}

// silentNode returns an error if one of the nodes does not serve.
func (c *caller) silentNode(ctx context.Context) error {
	for _, node := range c.shuffledNodes() {
		if call := c.once(ctx, node, firstTimeout, request{path: "/healthz"}); !call.OK() {
			return fmt.Errorf("a node does not serve: %v", call)
		}
	}
	return nil
}

// outwardFlaw returns an error if a node does not serve or a range lacks a replica. It needs no knowledge of the faults.
func (c *caller) outwardFlaw(ctx context.Context) error {
	if err := c.silentNode(ctx); err != nil {
		return err
	}
	if s, ok := c.status(ctx); !ok || s.UnderReplicated > 0 {
		return fmt.Errorf("the status is %+v", s)
	}
	return nil
}
