package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// The formats of a backup's JSON files. A backup has the first that can hold it, so that as many releases as possible can restore it.
const (
	plainFormat      = 1 // in a folder, and in the clear
	namingFormat     = 2 // its manifest names each file
	continuousFormat = 3
)

// envelope is the form of every JSON file in a backup. The hash is that of the content without white space.
type envelope struct {
	Format  int             `json:"format"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

func hashOf(content json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, content) // if there is no content, the hash does not match
	sum := sha256.Sum256(compact.Bytes())
	return hex.EncodeToString(sum[:])
}

// wrap puts a value in an envelope, and returns its hash too.
func wrap(format int, value any) (text []byte, sum string, _ error) {
	content, err := json.Marshal(value)
	if err != nil {
		return nil, "", err
	}
	sum = hashOf(content)
	text, err = json.MarshalIndent(envelope{format, sum, content}, "", " ")
	return append(text, '\n'), sum, err
}

// unwrap checks an envelope, and decodes its content.
func unwrap(text []byte, where string, into any) (e envelope, err error) {
	switch err = json.Unmarshal(text, &e); {
	case err != nil:
	case e.Format > continuousFormat:
		return e, fmt.Errorf("%s has format %d, and needs a later release", where, e.Format)
	case e.Format < plainFormat || hashOf(e.Content) != e.SHA256:
		err = errors.New("it does not match its own SHA-256")
	default:
		err = json.Unmarshal(e.Content, into)
	}
	if err != nil {
		return e, fmt.Errorf("%s is damaged: %w", where, err)
	}
	return e, nil
}

func readJSON(ctx context.Context, s store, name string, into any) (envelope, error) {
	text, err := readAll(ctx, s, name)
	if err != nil {
		return envelope{}, err
	}
	return unwrap(text, s.URL(name), into)
}

func writeJSON(ctx context.Context, s store, name string, format int, value any) error {
	text, _, err := wrap(format, value)
	if err != nil {
		return err
	}
	return writeAll(ctx, s, name, text)
}

// File is one that a backup lists, as it is stored.
type File struct {
	Name      string `json:"file,omitempty"`
	FileBytes int64  `json:"file_bytes,omitempty"`
	SHA256    string `json:"sha256,omitempty"`
}

// damageError says that a file is not the one that is listed.
type damageError struct{ message string }

func (e *damageError) Error() string { return e.message }

// newTag returns a part of a name that no other writer will choose.
func newTag() string { return strings.ToLower(rand.Text()[:12]) }

func writeFile(ctx context.Context, s store, name string, write func(io.Writer) error) (File, error) {
	f, hash := File{Name: name}, sha256.New()
	err := s.Write(ctx, name, func(w io.Writer) error { return write(io.MultiWriter(w, hash, (*counter)(&f.FileBytes))) })
	f.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return f, err
}

func writeFileOf(ctx context.Context, s store, name string, data []byte) (File, error) {
	return writeFile(ctx, s, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

func (f File) checkSize(ctx context.Context, s store) error {
	if err := f.checkName(s); err != nil {
		return err
	}
	size, err := s.Size(ctx, f.Name)
	if err != nil {
		return err
	}
	return f.checkLength(s, size)
}

func (f File) checkName(s store) error {
	if !fs.ValidPath(f.Name) {
		return fmt.Errorf("the backup in %s lists a file outside it, %q", s.URL(""), f.Name)
	}
	return nil
}

func (f File) checkLength(s store, size int64) error {
	if size != f.FileBytes {
		return &damageError{fmt.Sprintf("%s has %d bytes, not %d", s.URL(f.Name), size, f.FileBytes)}
	}
	return nil
}

// read hands what a file holds to use, and checks the file meanwhile. So what use has done counts only if there is no error.
func (f File) read(ctx context.Context, s store, ids Identities, use func(io.Reader) error) error {
	if err := f.checkName(s); err != nil {
		return err
	}
	stored, err := s.Open(ctx, f.Name)
	if err != nil {
		return err
	}
	defer stored.Close()
	var length counter
	hash := sha256.New()
	checked := io.TeeReader(base.ContextReader(ctx, stored), io.MultiWriter(hash, &length))
	content, unused := ids.decrypt(checked)
	if unused == nil {
		unused = use(content)
	} else {
		unused = fmt.Errorf("%s cannot be decrypted: %w", s.URL(f.Name), unused)
	}
	if isUnreachable(unused) {
		return unused
	}
	// Damage to the file is the cause of any other error.
	if _, err := io.Copy(io.Discard, checked); err != nil {
		return err
	}
	if err := f.checkLength(s, int64(length)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != f.SHA256 {
		return &damageError{s.URL(f.Name) + " is damaged, or from another backup: its SHA-256 is not the one that the backup lists"}
	}
	return unused
}

// check reads a file to its end.
func (f File) check(ctx context.Context, s store, ids Identities) error {
	return f.read(ctx, s, ids, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}

func (f File) readJSON(ctx context.Context, s store, ids Identities, into any) error {
	return f.read(ctx, s, ids, func(content io.Reader) error {
		text, err := io.ReadAll(content)
		if err == nil {
			_, err = unwrap(text, s.URL(f.Name), into)
		}
		return err
	})
}
