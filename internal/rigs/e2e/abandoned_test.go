package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// A client that meets a paused node gives up, and repeats its request at another. The first copy must not take effect when the node resumes.
func TestAnAbandonedAdminRequestHasNoEffect(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a node that a client has hung up")
	}
	t.Parallel()
	r := newRig(t, 3)
	_, paused := oracleAndOther(t, r.Cluster)
	tag := r.via().get("/v1/tables/t").text("etag")
	must.Do(paused.Pause())
	for i := range 20 {
		request, body := "POST /v1/schedules", fmt.Sprintf(`{"name":"late%d","tables":["t"],"cron":"@daily"}`, i)
		if i%2 == 0 {
			request, body = "DELETE /v1/tables/t", ""
		}
		conn := must.Get(net.Dial("tcp", strings.TrimPrefix(paused.URL, "http://")))
		must.Get(fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nIf-Match: %s\r\nContent-Length: %d\r\n\r\n%s", request, r.AdminKey(), tag, len(body), body))
		// Close alone sends nothing while a process that another test is starting still has a copy of the socket.
		must.Do(conn.(*net.TCPConn).CloseWrite())
		must.Do(conn.Close())
	}
	must.Do(paused.Resume())
	time.Sleep(2 * time.Second)
	var listed struct{ Schedules []struct{ Name string } }
	must.Do(json.Unmarshal([]byte(r.via().get("/v1/schedules").is(http.StatusOK).body), &listed))
	must.Equal(t, "schedules", len(listed.Schedules), 0)
	r.serves(r.export(""), accountsAt(1))
}
