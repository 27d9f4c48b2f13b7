package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/quarrytide/tidemark/client"
)

// c stands for the one client that a program makes, and shares between its goroutines.
var c *client.Client

func ExampleNew() {
	c, err := client.New(client.Config{URLs: []string{"https://db1:7400", "https://db2:7400"}, Key: os.Getenv("TIDEMARK_KEY")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

// A transfer that fails if it would overdraw the first account.
func ExampleClient_Commit() {
	from, to := []byte(`{"id":7}`), []byte(`{"id":8}`)
	ts, err := c.Commit(context.Background(),
		client.Add("ledger", from, "balance", -250).AtLeast(0),
		client.Add("ledger", to, "balance", 250))
	switch client.CodeOf(err) {
	case "":
		fmt.Println("committed at", ts)
	case client.ConditionFailed:
		fmt.Println("nothing was moved:", err)
	default:
		log.Print(err)
	}
}

// After an unknown outcome, the same operations under the same key apply at most once.
func ExampleClient_CommitWithKey() {
	ctx, deposit := context.Background(), client.Add("ledger", []byte(`{"id":7}`), "balance", 100)
	_, err := c.Commit(ctx, deposit)
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok {
		_, err = c.CommitWithKey(ctx, unknown.IdempotencyKey, deposit)
	}
	if err != nil {
		log.Print(err)
	}
}

// One column changes, unless someone else has written the row since it was read.
func ExampleUpdate() {
	ctx, key := context.Background(), []byte(`{"id":7}`)
	row, err := c.Get(ctx, "ledger", key)
	if err == nil {
		_, err = c.Commit(ctx, client.Update("ledger", key, []byte(`{"memo":"reviewed"}`)).If(row.Version))
	}
	if err != nil {
		log.Print(err)
	}
}

// The table as it stood at one instant. The download resumes by itself, and checks every piece.
func ExampleClient_Download() {
	ctx := context.Background()
	export, err := c.CreateExport(ctx, client.ExportRequest{Table: "ledger", Format: "csv"})
	if err != nil {
		log.Fatal(err)
	}
	err = c.Download(ctx, export, os.Stdout, client.DownloadOptions{})
	if err := errors.Join(err, c.DeleteExport(ctx, export.ID)); err != nil {
		log.Print(err)
	}
}
