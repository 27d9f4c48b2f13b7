package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// count notes an answer, which must be 200 or ask for another try. It returns the status, or 0 if none came.
func (d *deluge) count(resp *http.Response, err error) (status int) {
	if err == nil {
		status = resp.StatusCode
		if status != 200 && status != 504 && resp.Header.Get("Tidemark-Error") != "conflict" {
			wantRetryAfter(d.t, status, resp.Header)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answers[status]++
	return status
}

// send makes one call with a body of some parts, and has the body of a 200 copied to out.
func (d *deluge) send(client int, method, path, repeat string, out io.Writer, parts ...string) (status int) {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Minute)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, method, d.targets[client%len(d.targets)].URL+path, nil) // the URL is well formed
	req.Header = http.Header{"Authorization": {"Bearer " + d.AdminKey()}, "Idempotency-Key": {repeat}}
	var readers []io.Reader
	for _, part := range parts {
		readers, req.ContentLength = append(readers, strings.NewReader(part)), req.ContentLength+int64(len(part))
		req.Body = io.NopCloser(io.MultiReader(readers...))
	}
	d.dates.Stamp(req)
	resp, err := d.http.RoundTrip(req)
	if err == nil {
		defer resp.Body.Close()
		d.dates.Note(resp)
		if resp.StatusCode != http.StatusOK {
			out = io.Discard
		}
		_, err = io.Copy(out, resp.Body)
	}
	status = d.count(resp, err)
	if status != 200 {
		time.Sleep(rudePause)
	}
	return status
}

// write keeps adding one to two accounts, with more operations as ballast.
// Once the flood is over, it repeats only a transaction that is in doubt.
func (d *deluge) write(ctx context.Context, client int, ballast string) {
	for serial := 0; ctx.Err() == nil; serial++ {
		from := (client*7919 + serial) % accountRows
		to := (from + accountRows/2) % accountRows
		head, repeat := `{"ops":[`+addOp("t", from, 1)+","+addOp("t", to, 1), fmt.Sprint(client, "-", serial)
		for doubt, began := false, time.Now(); doubt || ctx.Err() == nil; {
			status := d.send(client, http.MethodPost, "/v1/txn", repeat, io.Discard, head, ballast, "]}")
			if status == 200 {
				d.added[from].Add(1)
				d.added[to].Add(1)
				break
			}
			doubt = doubt || status == 0 || status == 504
			if time.Since(began) > 3*time.Minute {
				d.t.Errorf("client %d never learnt its outcome", client)
				return
			}
		}
	}
}

func (d *deluge) writeSmall(ctx context.Context, client int) { d.write(ctx, client, "") }

// longBallast fills a transaction to 10,000 operations, and largeBallast to nearly 16 MiB.
var longBallast, largeBallast = ballast(9998, func(i int) string { return putOp("wide", fmt.Sprintf(`{"id":%d}`, wideRows+i)) }),
	ballast(16, func(i int) string { return putWide(i * wideRows / 16) })

func ballast(count int, op func(int) string) func() string {
	return sync.OnceValue(func() string {
		var ops strings.Builder
		for i := range count {
			ops.WriteString("," + op(i))
		}
		return ops.String()
	})
}

func (d *deluge) writeLong(ctx context.Context, client int)  { d.write(ctx, client, longBallast()) }
func (d *deluge) writeLarge(ctx context.Context, client int) { d.write(ctx, client, largeBallast()) }

// prefixChecker fails a test unless what is written to it starts with rest.
type prefixChecker struct {
	t    *testing.T
	rest string
}

func (c *prefixChecker) Write(p []byte) (int, error) {
	n := min(len(p), len(c.rest))
	if string(p[:n]) != c.rest[:n] {
		c.t.Errorf("read %.100q, want %.100q", p, c.rest)
	}
	c.rest = c.rest[n:]
	return len(p), nil
}

func (d *deluge) read(ctx context.Context, client int, path, want string) {
	for ctx.Err() == nil {
		check := &prefixChecker{d.t, want}
		if d.send(client, http.MethodGet, path, "", check) == 200 && check.rest != "" {
			d.t.Errorf("%s came %d bytes short", path, len(check.rest))
		}
	}
}

func (d *deluge) readSmall(ctx context.Context, client int) {
	id := client % accountRows
	d.read(ctx, client, fmt.Sprint("/v1/tables/t/row?id=", id), fmt.Sprintf(`{"row":{"id":%d,"balance":1,"memo":"%0200d"}`, id, id))
}

var wideAnswers = sync.OnceValue(func() (answers []string) {
	for id := 0; id < wideRows; id += 16 {
		answers = append(answers, `{"row":`+wideRow(id))
	}
	return answers
})

func (d *deluge) readWide(ctx context.Context, client int) {
	d.read(ctx, client, fmt.Sprint("/v1/tables/wide/row?id=", client%4*16), wideAnswers()[client%4])
}

// stall sends some bytes and then does nothing, but for noting the head of the first answer if one comes.
func (d *deluge) stall(ctx context.Context, parts ...string) {
	conn, err := narrow.DialContext(ctx, "tcp", d.targets[0].Addr)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	for _, part := range parts {
		_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{strings.NewReader(part)}) // the node may hang up
	}
	d.noteAnswer(conn)
	<-ctx.Done()
}

func (d *deluge) noteAnswer(conn net.Conn) {
	if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil { //nolint:bodyclose // that would read it
		d.count(resp, nil)
	} else {
		d.hungUp.Add(1)
	}
}

func (d *deluge) head(method, path string) string {
	return method + " " + path + " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer " + d.AdminKey() + "\r\n"
}

// readAndStall asks for more than the kernel's buffers hold.
func (d *deluge) readAndStall(ctx context.Context, client int) {
	d.stall(ctx, slices.Repeat([]string{d.head(http.MethodGet, fmt.Sprint("/v1/tables/wide/row?id=", client%4*16)) + "\r\n"}, 8)...)
}

func (d *deluge) stallInHeader(ctx context.Context, _ int) {
	d.stall(ctx, d.head(http.MethodGet, "/v1/tables")+"Padding: ", wideMemo[:19<<10]) // about the most that the server reads
}

// shortLines take far more memory to parse than one line of their length.
var shortLines = sync.OnceValue(func() string {
	var lines strings.Builder
	for i := 0; lines.Len() < 19<<10; i++ {
		fmt.Fprintf(&lines, "%x:\r\n", i)
	}
	return lines.String()
})

func (d *deluge) stallInHeaderLines(ctx context.Context, _ int) {
	d.stall(ctx, d.head(http.MethodGet, "/v1/tables"), shortLines())
}

func (d *deluge) stallInBody(ctx context.Context, _ int) {
	d.stall(ctx, d.head(http.MethodPost, "/v1/txn")+"Content-Length: 16000000\r\n\r\n", wideMemo[:300<<10])
}
