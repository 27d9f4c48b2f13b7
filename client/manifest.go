package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// S3Access opens one Parquet export to tools that speak Amazon S3's protocol, read-only and path-style, for as long as it is active.
type S3Access struct {
	Endpoint string `json:"endpoint"`
	// Endpoints begins with Endpoint. The others serve the same, should that one fail.
	Endpoints []string `json:"endpoints"`
	Region    string   `json:"region"`
	Bucket    string   `json:"bucket"`
	// Prefix ends with a slash, and holds only the parts. The folder above it also holds manifest.json.
	Prefix          string `json:"prefix"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
}

// PublicKey is the Ed25519 key that checks a cluster's manifests. As text it is 64 hexadecimal digits.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *PublicKey) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(k) {
		return errors.New("a public key has 64 hexadecimal digits")
	}
	*k = PublicKey(decoded)
	return nil
}

// PublicKeyAnswer is the answer to a request for the cluster's public key.
type PublicKeyAnswer struct {
	PublicKey PublicKey `json:"public_key"`
}

// PublicKey returns the key that checks the cluster's manifests. It never changes, and asking for it needs no API key.
func (c *Client) PublicKey(ctx context.Context) (PublicKey, error) {
	answer, err := get[PublicKeyAnswer](ctx, c, "/v1/public-key", "")
	return answer.PublicKey, err
}

// Manifest says what a Parquet export consists of.
type Manifest struct {
	ExportID     string    `json:"export_id"`
	Table        string    `json:"table"`
	Format       string    `json:"format"`
	Owner        string    `json:"owner"` // the name of the key that made the export, whose grant may have narrowed it
	SnapshotTS   Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"`
	Snapshot     string    `json:"snapshot,omitempty"`
	LateSeconds  float64   `json:"late_s,omitzero"` // as in [Snapshot]
	// Source is as in [Export].
	Source *SourcePosition `json:"source,omitempty"`
	// Since and SinceTS are set if the parts hold only the changes since that snapshot.
	Since   string    `json:"since,omitempty"`
	SinceTS Timestamp `json:"since_ts,omitzero,string"`
	// TablesSHA256, if it is set, is the [TablesSHA256] of all the tables that its client took together.
	TablesSHA256 string `json:"tables_sha256,omitempty"`

	Schema *Table      `json:"schema"`
	Where  []Condition `json:"where,omitempty"`

	Rows  int64          `json:"rows"`
	Bytes int64          `json:"bytes"`
	Parts []ManifestPart `json:"parts"` // in key order
}

// ManifestPart describes one Parquet file.
type ManifestPart struct {
	Name   string `json:"name"`
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// SignedManifest is the JSON of a [Manifest] with one more member, "signature". That has the Ed25519 signature, in hexadecimal, of the rest
// in the canonical form of RFC 8785, but with numbers as they are written. So it covers members that this release does not know, and outlasts a change of layout.
type SignedManifest struct{ jsontext.Value }

// FolderManifest is the file manifest.json, which describes the tables in a folder. For Parquet parts, each is a [SignedManifest].
type FolderManifest[T any] struct {
	SnapshotTS   Timestamp `json:"snapshot_ts,string"`
	SnapshotTime time.Time `json:"snapshot_time,omitzero"`
	Snapshot     string    `json:"snapshot,omitempty"`
	LateSeconds  float64   `json:"late_s,omitzero"` // as in [Snapshot]
	// Source is as in [Export].
	Source *SourcePosition `json:"source,omitempty"`
	// Shard, if it is set, says that only those parts are sure to be there.
	Shard  Shard `json:"shard,omitzero"`
	Tables []T   `json:"tables"`
}

// ManifestName is the name of a [FolderManifest]'s file.
const ManifestName = "manifest.json"

const signatureMember = "signature"

// TablesSHA256 stands for a set of tables. It is the hash of their sorted names, with commas between.
func TablesSHA256(tables []string) string {
	sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(tables)), ",")))
	return hex.EncodeToString(sum[:])
}

// Manifest returns the manifest of an active Parquet export. If it is for a copy of several tables, name them all, so that the loss of one can be told.
func (c *Client) Manifest(ctx context.Context, id string, tables ...string) (SignedManifest, error) {
	query := ""
	if len(tables) > 1 {
		query = "tables_sha256=" + TablesSHA256(tables)
	}
	body, err := c.do(ctx, &call{method: http.MethodGet, path: exportPath(id) + "/manifest", query: query, accept: func(body []byte) bool {
		m, err := SignedManifest{body}.Unverified()
		return err == nil && m.ExportID == id
	}})
	return SignedManifest{body}, err
}

// Sign is what the cluster does. The same manifest and key always give the same bytes.
func (m Manifest) Sign(key ed25519.PrivateKey) (SignedManifest, error) {
	unsigned, err := json.Marshal(m)
	if err != nil {
		return SignedManifest{}, err
	}
	message, _, err := SignedManifest{unsigned}.split()
	if err != nil {
		return SignedManifest{}, err
	}
	return SignedManifest{fmt.Appendf(unsigned[:len(unsigned)-1], `,%q:"%x"}`, signatureMember, ed25519.Sign(key, message))}, nil
}

// Verify returns what the manifest says, if the cluster that has a public key signed just that.
func (s SignedManifest) Verify(key PublicKey) (Manifest, error) {
	message, signature, err := s.split()
	switch {
	case err != nil:
		return Manifest{}, fmt.Errorf("the manifest is damaged: %w", err)
	case len(signature) == 0:
		return Manifest{}, errors.New("the manifest is not signed: only those of Parquet parts are")
	case !ed25519.Verify(key[:], message, signature):
		return Manifest{}, errors.New("the manifest's signature is wrong: it has been altered, or the public key is another cluster's")
	}
	return s.Unverified()
}

// Unverified returns what the manifest says, whoever wrote it.
func (s SignedManifest) Unverified() (m Manifest, err error) {
	err = json.Unmarshal(s.Value, &m)
	return m, err
}

// split returns the bytes that are signed, and the signature, if there is one.
func (s SignedManifest) split() (message jsontext.Value, signature []byte, err error) {
	var members map[string]jsontext.Value
	if err := json.Unmarshal(s.Value, &members); err != nil {
		return nil, nil, err
	}
	var text string
	if value, signed := members[signatureMember]; signed {
		if err := json.Unmarshal(value, &text); err != nil {
			return nil, nil, err
		}
	}
	delete(members, signatureMember)
	if message, err = json.Marshal(members); err != nil {
		return nil, nil, err
	}
	// As floats, which the RFC asks for, two long numbers in a condition could have the same form.
	if err := message.Canonicalize(jsontext.CanonicalizeRawInts(false), jsontext.CanonicalizeRawFloats(false)); err != nil {
		return nil, nil, err
	}
	signature, err = hex.DecodeString(text)
	return message, signature, err
}
