package whole

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// getS3 makes one request for something in the bucket.
func (c *Cluster) getS3(s3 client.S3Access, target string) (status int, body string) {
	req := must.Get(http.NewRequestWithContext(context.Background(), http.MethodGet, s3.Endpoint+"/"+s3.Bucket+target, nil))
	c.check(sigv4.New(func(o *v4.SignerOptions) { o.AddPayloadHashHeader = true }).SignRequest(&sigv4.SignRequestInput{
		Request: req, Service: "s3", Region: s3.Region, Credentials: credentials.Credentials{AccessKeyID: s3.AccessKeyID, SecretAccessKey: s3.SecretAccessKey},
	}))
	resp, err := (&http.Transport{DialContext: c.outside.dial, DisableKeepAlives: true}).RoundTrip(req)
	c.check(err)
	defer resp.Body.Close()
	return resp.StatusCode, string(must.Get(io.ReadAll(resp.Body)))
}

// inParts is a partner's Parquet export, with what there is to ask of it over S3.
type inParts struct {
	client.S3Access
	targets []string
}

func (b *books) exportParts(table string) inParts {
	ctx := context.Background()
	e := must.Get(b.partner.CreateExport(ctx, client.ExportRequest{Table: table, Format: "parquet", IdleSeconds: new(60.0)}))
	part := must.Get(b.partner.PartsPage(ctx, e.ID, "")).Parts[0]
	return inParts{*e.S3, []string{"?list-type=2&prefix=" + e.S3.Prefix, "/" + e.S3.Prefix + part.Name, "/" + e.ID + "/manifest.json"}}
}

// statuses counts the answers of all nodes to all of an export's requests.
func (b *books) statuses(e inParts) map[int]int {
	counts := map[int]int{}
	for _, m := range b.Machines() {
		for _, target := range e.targets {
			e.Endpoint = m.URL()
			status, _ := b.getS3(e.S3Access, target)
			counts[status]++
		}
	}
	return counts
}

func TestS3CredentialsOpenOneExportUntilItOrItsRightEnds(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		ctx, b := context.Background(), c.newBooks()
		want := func(what string, e inParts, status int) { must.Equal(t, what, b.statuses(e), map[int]int{status: 12}) }
		first, second, third := b.exportParts("a"), b.exportParts("b"), b.exportParts("b")
		want("its own", first, 200)
		want("another export's files", inParts{first.S3Access, second.targets}, 403)
		borrowed := second
		borrowed.SecretAccessKey = first.SecretAccessKey
		want("another export's secret", borrowed, 403)
		_, all := b.getS3(first.S3Access, "")
		must.Equal(t, "the keys in the whole bucket", []int{strings.Count(all, "<Key>"), strings.Count(all, "<Key>"+path.Dir(path.Dir(first.Prefix)))}, []int{2, 2})

		must.Get(b.admin.ChangeKey(ctx, "acme", client.KeyChange{Grants: []client.Grant{{Table: "a", Columns: []string{"id", "memo"}, Where: bankIs("=", "7")}}}))
		want("after its grant is narrowed", first, 410)
		narrow := b.exportParts("a")
		_, manifest := b.getS3(narrow.S3Access, narrow.targets[2])
		must.Equal(t, "what a manifest names", []bool{strings.Contains(manifest, "memo"), strings.Contains(manifest, "bank")}, []bool{true, false})

		for range 6 {
			time.Sleep(20 * time.Second)
			b.getS3(second.S3Access, second.targets[0])
		}
		want("after a time with only listings", second, 200)
		want("after a time with nothing", third, 410)
		c.check(b.admin.DeleteKey(ctx, "acme"))
		want("after its key is deleted", second, 410)
		b.end()
	})
}

func TestAnS3RequestIsHeldWhileTheClusterCannotAnswer(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		b := c.newBooks()
		e := b.exportParts("a")
		c.Isolate(c.Machines()[3])
		time.AfterFunc(10*time.Second, c.Heal)
		began := time.Now()
		status, body := b.getS3(e.S3Access, e.targets[1])
		must.Equal(t, "the answer", []any{status, body[:4], time.Since(began) > 9*time.Second}, []any{200, "PAR1", true})
		b.end()
	})
}

func TestAllNodesHaveOnePublicKeyThatOutlastsAPowerCut(t *testing.T) {
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		ask := func() []client.PublicKeyAnswer {
			var asking sync.WaitGroup
			answers := make([]client.PublicKeyAnswer, len(c.Machines()))
			for i, m := range c.Machines() {
				asking.Go(func() {
					Await(time.Minute, func() bool {
						return m.Call(http.MethodGet, "/v1/public-key", "", &answers[i], "Authorization", "") == nil
					})
				})
			}
			asking.Wait()
			return answers
		}
		before := ask()
		for _, step := range []func(*Machine){(*Machine).PowerOff, (*Machine).Start} {
			for _, m := range c.Machines() {
				step(m)
			}
		}
		for _, answer := range append(before, ask()...) {
			must.Equal(t, "it is the first, and not zero", []bool{answer == before[0], answer == client.PublicKeyAnswer{}}, []bool{true, false})
		}
	})
}
