package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
)

const macLen = 16

var (
	errAlteredURL = base.Errorf(base.Forbidden, "this download URL has been altered or cut short")
	errBadToken   = base.Errorf(base.BadToken, "the resume token has been altered, or is from another export")
)

// signer makes and checks what clients carry in place of a key. Every node derives
// the same keys from the cluster's secret, one for each purpose.
type signer struct {
	urlKey, tokenKey []byte
	initProof        string // what POST /v1/init takes as its bearer
}

func newSigner(secret []byte) signer {
	return signer{
		urlKey:    hmacOf(secret, []byte("download url")),
		tokenKey:  hmacOf(secret, []byte("resume token")),
		initProof: hex.EncodeToString(hmacOf(secret, []byte("init"))),
	}
}

func hmacOf(key, message []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(message)
	return h.Sum(nil)
}

// mac binds a message to an export.
func mac(key []byte, id meta.ExportID, message []byte) []byte {
	bound := binary.BigEndian.AppendUint32(nil, uint32(len(id)))
	return hmacOf(key, append(append(bound, id...), message...))[:macLen]
}

func sameSecret(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

func fileName(e *meta.Export) string { return fmt.Sprintf("%s-%s.%s", e.TableName, e.ID, e.Format) }

// signature covers the file name too, so that no part of a URL can be changed.
func (s signer) signature(id meta.ExportID, name string) string {
	return hex.EncodeToString(mac(s.urlKey, id, []byte(name)))
}

// opens reports whether a request for a download URL bears the right signature.
func (s signer) opens(r *http.Request) bool {
	return sameSecret(r.PathValue("signature"), s.signature(meta.ExportID(r.PathValue("id")), r.PathValue("name")))
}

func (s signer) downloadPath(e *meta.Export) string {
	name := fileName(e)
	return downloadPrefix + url.PathEscape(string(e.ID)) + "/" + s.signature(e.ID, name) + "/" + url.PathEscape(name)
}

// A resume token is these fields in unpadded URL-safe base64, with numbers as big-endian 64-bit words:
//
//	version byte | snapshot timestamp | offset | bytes past the last whole row | that row's key | MAC
const (
	tokenVersion   = 1
	tokenHeaderLen = 1 + 3*8
)

func (s signer) token(e *meta.Export, at export.Position) string {
	b := []byte{tokenVersion}
	for _, word := range []uint64{uint64(e.TS), uint64(at.Offset), uint64(at.Past)} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	b = append(b, at.LastKey...)
	return base64.RawURLEncoding.EncodeToString(append(b, mac(s.tokenKey, e.ID, b)...))
}

func (s signer) parseToken(e *meta.Export, token string) (export.Position, error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) < tokenHeaderLen+macLen {
		return export.Position{}, errBadToken
	}
	at := export.Position{
		Offset:  int64(binary.BigEndian.Uint64(b[9:])),
		Past:    int64(binary.BigEndian.Uint64(b[17:])),
		LastKey: b[tokenHeaderLen : len(b)-macLen],
	}
	// Making the token again checks its version, timestamp, MAC and spelling in one step.
	if !sameSecret(token, s.token(e, at)) {
		return export.Position{}, errBadToken
	}
	return at, nil
}
