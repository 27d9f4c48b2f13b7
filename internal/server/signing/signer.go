// Package signing makes and checks what clients carry in place of a key: download URLs, resume tokens, and the proof that init needs.
package signing

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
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

// DownloadPrefix begins the path of every download URL.
const DownloadPrefix = "/download/"

const macLen = 16

// The errors for a download URL and for a resume token that do not check out.
var (
	ErrAlteredURL = base.Errorf(base.Forbidden, "this download URL has been altered or cut short")
	ErrBadToken   = base.Errorf(base.BadToken, "the resume token has been altered, or is from another export")
)

// Signer holds the signing keys. Every node derives the same keys
// from the cluster's secret, one for each purpose.
type Signer struct {
	urlKey, tokenKey, adminKey, s3Key, sliceKey []byte
	initProof                                   string  // what POST /v1/init takes as its bearer
	other                                       *Signer // of a secret that is accepted too, or nil
}

// New derives the keys from the cluster's secret.
func New(secret []byte) Signer {
	return Signer{
		urlKey:    hmacOf(secret, []byte("download url")),
		tokenKey:  hmacOf(secret, []byte("resume token")),
		adminKey:  hmacOf(secret, []byte("first admin key")),
		s3Key:     hmacOf(secret, []byte("s3 secret")),
		sliceKey:  hmacOf(secret, []byte("slice id")),
		initProof: InitProof(secret),
	}
}

// Accepting returns a signer that signs as this one does, and also accepts what was made with another secret, unless that is empty.
func (s Signer) Accepting(secret []byte) Signer {
	if len(secret) > 0 {
		s.other = new(New(secret))
	}
	return s
}

// InitProof returns the bearer token by which init shows that it knows the cluster's secret.
func InitProof(secret []byte) string { return hex.EncodeToString(hmacOf(secret, []byte("init"))) }

// IsProof reports whether a bearer token has the form of an [InitProof], which no API key has.
func IsProof(bearer string) bool {
	decoded, err := hex.DecodeString(bearer)
	return err == nil && len(decoded) == sha256.Size
}

// KeyText returns text like that of [crypto/rand.Text], for the secret of an API key. Any node can make it again from the seed.
func (s Signer) KeyText(seed string) string {
	return base32.StdEncoding.EncodeToString(hmacOf(s.adminKey, []byte(seed)))[:26]
}

// SliceID names the rows and columns that an export takes from its instant. It is keyed, since a partner could otherwise test guesses at its grant's conditions.
func (s Signer) SliceID(e *meta.Export) string {
	return hex.EncodeToString(hmacOf(s.sliceKey, fmt.Appendf(nil, "%d %x", e.Table, e.RecipeID()))[:16])
}

// KeyTexts returns the [Signer.KeyText], followed by that of any other secret that is accepted, which another node may have made from the same seed.
func (s Signer) KeyTexts(seed string) []string {
	texts := []string{s.KeyText(seed)}
	if s.other != nil {
		texts = append(texts, s.other.KeyText(seed))
	}
	return texts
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

// FileName returns the name under which an export is downloaded, or its list of parts.
func FileName(e *meta.Export) string {
	extension := e.FormatName()
	if e.Encoder.IsParquet() {
		extension = "parts.json"
	}
	return fmt.Sprintf("%s-%s.%s", e.TableName, e.ID, extension)
}

// signature covers the file name too, so that no part of a URL can be changed.
func (s Signer) signature(id meta.ExportID, holder meta.SecretID, name string) string {
	return withHolder(hex.EncodeToString(mac(keyFor(s.urlKey, holder), id, []byte(name))), holder)
}

// Opens reports whether a request for a download URL bears the right signature, and to which secret that URL was given.
func (s Signer) Opens(r *http.Request) (holder meta.SecretID, ok bool) {
	given := r.PathValue("signature")
	_, holder = cutHolder(given)
	ok = sameSecret(given, s.signature(meta.ExportID(r.PathValue("id")), holder, r.PathValue("name")))
	if !ok && s.other != nil {
		return s.other.Opens(r)
	}
	return holder, ok
}

// ProvesInit reports whether a bearer token shows that the caller knows the cluster's secret.
func (s Signer) ProvesInit(bearer string) bool {
	return sameSecret(bearer, s.initProof) || s.other != nil && s.other.ProvesInit(bearer)
}

// DownloadPath returns the signed path of an export's download URL, for the holder of a secret.
func (s Signer) DownloadPath(e *meta.Export, holder meta.SecretID) string {
	return s.PathOf(e.ID, holder, FileName(e))
}

// PathOf is [Signer.DownloadPath] for one of an export's files.
func (s Signer) PathOf(id meta.ExportID, holder meta.SecretID, name string) string {
	return DownloadPrefix + url.PathEscape(string(id)) + "/" + s.signature(id, holder, name) + "/" + url.PathEscape(name)
}

// A resume token is these fields in unpadded URL-safe base64, with numbers as big-endian 64-bit words:
//
//	version byte | snapshot timestamp | offset | bytes past the last whole row | that row's key | MAC
const (
	tokenVersion   = 1
	tokenHeaderLen = 1 + 3*8
)

// Token returns the resume token for a position in an export.
func (s Signer) Token(e *meta.Export, at export.Position) string {
	b := []byte{tokenVersion}
	for _, word := range []uint64{uint64(e.TS), uint64(at.Offset), uint64(at.Past)} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
	b = append(b, at.LastKey...)
	return base64.RawURLEncoding.EncodeToString(append(b, mac(s.tokenKey, e.ID, b)...))
}

// ParseToken checks a resume token, and returns its position.
func (s Signer) ParseToken(e *meta.Export, token string) (export.Position, error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(b) < tokenHeaderLen+macLen {
		return export.Position{}, ErrBadToken
	}
	at := export.Position{
		Offset:  int64(binary.BigEndian.Uint64(b[9:])),
		Past:    int64(binary.BigEndian.Uint64(b[17:])),
		LastKey: b[tokenHeaderLen : len(b)-macLen],
	}
	// Making the token again checks its version, timestamp, MAC and spelling in one step.
	if !sameSecret(token, s.Token(e, at)) && (s.other == nil || !sameSecret(token, s.other.Token(e, at))) {
		return export.Position{}, ErrBadToken
	}
	return at, nil
}
