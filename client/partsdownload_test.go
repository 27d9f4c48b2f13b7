package client_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// partFault may answer the nth request for some of a part's bytes, or else returns where and what the node is to send.
type partFault func(n int64, node int, w http.ResponseWriter, r *http.Request, part []byte) (http.ResponseWriter, []byte)

// downloadParts fetches four parts of several spans each from two nodes. Each listing has other signatures. It returns how many were right, in order.
func downloadParts(t *testing.T, fault partFault) (right int, err error) {
	fakecluster.Simulate(t, func(t *testing.T) {
		const count, size = 4, 2_500_000
		cluster, all := fakecluster.New(t, 2), make([]byte, count*size)
		must.Get(rand.NewChaCha8([32]byte{}).Read(all))
		var requests, listings atomic.Int64
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			switch number, _ := strconv.Atoi(path.Base(r.URL.Path)); {
			case strings.HasSuffix(r.URL.Path, "/parts"):
				var page client.PartsPage
				for i, signature := 0, listings.Add(1); i < count; i++ {
					url, sum := fmt.Sprintf("%s/download/e/%d/%d", cluster.Nodes[i%2].URL, signature, i), sha256.Sum256(all[i*size:][:size])
					page.Parts = append(page.Parts, client.Part{Name: fmt.Sprint("part ", i), URL: url, Offset: int64(i * size), Bytes: size, SHA256: fmt.Sprintf("%x", sum)})
				}
				_ = json.NewEncoder(w).Encode(page)
			case !fakecluster.IsDownload(r):
				serve(w, r)
			default:
				if w, part := fault(requests.Add(1), node, w, r, all[number*size:][:size]); w != nil {
					http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(part))
				}
			}
		})
		take := func(_ client.Part, data []byte) error {
			must.Equal(t, fmt.Sprint("part ", right, " is right"), bytes.Equal(data, all[right*size:][:size]), true)
			right++
			return nil
		}
		err = cluster.Client(t, client.Config{}).DownloadParts(t.Context(), client.Export{ID: "e", Format: "parquet"}, client.PartsOptions{}, take)
	})
	return right, err
}

func TestPartsArriveWholeThroughFaults(t *testing.T) {
	for name, fault := range map[string]partFault{
		"every answer is cut": func(_ int64, _ int, w http.ResponseWriter, _ *http.Request, part []byte) (http.ResponseWriter, []byte) {
			return fakecluster.CutAfter(w, 50_000), part
		},
		"a node sends nothing": func(_ int64, node int, w http.ResponseWriter, r *http.Request, part []byte) (http.ResponseWriter, []byte) {
			if node == 1 {
				fakecluster.Hang(r)
			}
			return w, part
		},
		"one answer is garbled": func(n int64, _ int, w http.ResponseWriter, _ *http.Request, part []byte) (http.ResponseWriter, []byte) {
			if n == 5 {
				return w, make([]byte, len(part))
			}
			return w, part
		},
		"a proxy drops the range": func(_ int64, node int, w http.ResponseWriter, r *http.Request, part []byte) (http.ResponseWriter, []byte) {
			if node == 1 {
				r.Header.Del("Range")
			}
			return w, part
		},
		"the cluster's secret changes": func(n int64, _ int, w http.ResponseWriter, r *http.Request, part []byte) (http.ResponseWriter, []byte) {
			if n > 5 && strings.Contains(r.URL.Path, "/e/1/") {
				fakecluster.Refuse(w, base.Errorf(base.Forbidden, "altered"))
				return nil, nil
			}
			return w, part
		},
	} {
		right, err := downloadParts(t, fault)
		must.Equal(t, name, []any{right, err}, []any{4, nil})
	}
}

func TestAPartThatIsAlwaysWrongIsNeverTaken(t *testing.T) {
	right, err := downloadParts(t, func(_ int64, _ int, w http.ResponseWriter, r *http.Request, part []byte) (http.ResponseWriter, []byte) {
		if path.Base(r.URL.Path) == "2" {
			return w, make([]byte, len(part))
		}
		return w, part
	})
	must.Equal(t, "the outcome", fmt.Sprint(right, " ", err), "2 part 2 of export e does not match its SHA-256")
}

func TestAListOfPartsIsRenewedForASlowReader(t *testing.T) {
	fakecluster.Simulate(t, func(t *testing.T) {
		const count = 100
		cluster, listings := fakecluster.New(t, 1), 0
		cluster.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			var page client.PartsPage
			listings++
			for i, _ := strconv.Atoi(r.URL.Query().Get("after")); i < count; i++ {
				page.Parts = append(page.Parts, client.Part{Name: strconv.Itoa(i + 1)})
			}
			_ = json.NewEncoder(w).Encode(page)
		})
		seen := 0
		for p, err := range cluster.Client(t, client.Config{}).Parts(t.Context(), "e") {
			seen++
			must.Equal(t, "the next part", []any{p.Name, err}, []any{strconv.Itoa(seen), nil})
			time.Sleep(time.Second)
		}
		must.Equal(t, "parts, and whether they were listed again", []any{seen, listings > 2}, []any{count, true})
	})
}
