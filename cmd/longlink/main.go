// Command longlink runs a command at the far end of a long link that loses packets. The command reaches this network namespace's
// loopback addresses, such as those of tidemark dev, over that link. It needs root, ip and sysctl.
//
//	longlink -mbit 10 -round-trip 240ms -loss 0.005 -faults reset,forget tidemark pull ledger -o ledger.ndjson --json
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/longlink"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "longlink:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	var shape longlink.Shape
	var faults []longlink.Fault
	mbit := flag.Float64("mbit", 10, "megabits a second, each way")
	flag.DurationVar(&shape.RoundTrip, "round-trip", 240*time.Millisecond, "the round trip of the empty link")
	flag.Float64Var(&shape.Loss, "loss", 0.005, "the share of packets that are lost, each way")
	flag.Uint64Var(&shape.Seed, "seed", 1, "chooses which packets are lost")
	namespace := flag.String("namespace", fmt.Sprint("longlink-", os.Getpid()), "the `name` of the network namespace to make for the command")
	congestion := flag.String("congestion", "cubic", "the congestion control of this end")
	every := flag.Duration("every", 20*time.Second, "the time between faults")
	flag.Func("faults", "a `list` of reset, forget, forget-one and outage, which take turns", func(list string) error {
		for name := range strings.SplitSeq(list, ",") {
			if !slices.Contains([]longlink.Fault{longlink.Reset, longlink.Forget, longlink.ForgetOne, longlink.Outage}, longlink.Fault(name)) {
				return fmt.Errorf("there is no fault %q", name)
			}
			faults = append(faults, longlink.Fault(name))
		}
		return nil
	})
	flag.Parse()
	if flag.NArg() == 0 || *mbit <= 0 || shape.RoundTrip <= 0 {
		return errors.New("give a command, and a rate and a round trip above 0")
	}
	shape.BitsPerSecond = *mbit * 1e6

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	link := longlink.New(shape)
	detach, err := link.Attach(*namespace, *congestion)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, detach()) }()
	go func() {
		for i := 0; len(faults) > 0 && wait.For(ctx, *every) == nil; i++ {
			link.Suffer(faults[i%len(faults)])
		}
	}()
	command := exec.CommandContext(ctx, "ip", append([]string{"netns", "exec", *namespace}, flag.Args()...)...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	began := time.Now()
	err = command.Run()
	fmt.Fprintf(os.Stderr, "longlink: %.1f s, %d connections\n", time.Since(began).Seconds(), link.Opened())
	return err
}
