// Transfers is a user's program, which the upgrade tests build with earlier releases' Go clients.
//
// It moves money between the accounts of the table "ledger" until its standard input ends, and prints each transfer
// that committed as "TIMESTAMP FROM TO". It settles every unknown outcome, so those lines are all that it wrote.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
)

const writers = 8

func main() {
	accounts, err := strconv.Atoi(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.New(client.Config{URLs: strings.Split(os.Getenv("TIDEMARK_URL"), ","), Key: os.Getenv("TIDEMARK_KEY"), RetryFor: 2 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	open, end := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for writer := range writers {
		random := rand.New(rand.NewPCG(uint64(writer), 1))
		all.Go(func() {
			for ; open.Err() == nil; time.Sleep(10 * time.Millisecond) {
				from := random.IntN(accounts)
				transfer(c, from, (from+1+random.IntN(accounts-1))%accounts)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	end()
	all.Wait()
}

func transfer(c *client.Client, from, to int) {
	ctx, repeat := context.Background(), client.NewIdempotencyKey()
	key := func(id int) []byte { return fmt.Appendf(nil, `{"id":%d}`, id) }
	ts, err := c.CommitWithKey(ctx, repeat, client.Add("ledger", key(from), "balance", -1), client.Add("ledger", key(to), "balance", 1))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(uint64(ts), from, to)
	if row, err := c.Get(ctx, "ledger", key(to)); err != nil || row.Version < ts {
		log.Fatalf("after a commit at %d, a read gave version %d and the error %v", ts, row.Version, err)
	}
}
