package backup

// A running backup has only public keys. So whatever it must read again to go on is in the clear, and holds no row, key or grant.
// Nor does it hold a table's checksum, which would tell 32 bits of a row that is alone in its table, or in a round's changes.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"
)

const encryptedSuffix = ".age"

// Recipients are the age public keys to which a backup is encrypted, in order. With none it is in the clear.
type Recipients []string

// ParseRecipients checks some keys. Its error does not repeat one, which may be a secret that was given by mistake.
func ParseRecipients(keys []string) (Recipients, error) {
	r := Recipients(slices.Compact(slices.Sorted(slices.Values(keys))))
	_, err := r.seal(nil) // age refuses some mixtures of keys
	return r, err
}

func (r Recipients) parse() (parsed []age.Recipient, _ error) {
	for _, key := range r {
		one, err := age.ParseRecipients(strings.NewReader(key)) //nolint:staticcheck // it takes post-quantum keys, and the X25519 ones that most installed age-keygens make
		if err != nil || len(one) != 1 || strings.ContainsAny(key, " \t\r\n") {
			return nil, errors.New(`a recipient is a public key that begins with "age1", as 'age-keygen -y' prints it`)
		}
		parsed = append(parsed, one[0])
	}
	return parsed, nil
}

// String shortens a post-quantum key, which has two thousand characters.
func (r Recipients) String() string {
	var short []string
	for _, key := range r {
		if len(key) > 64 {
			key = key[:32] + "..." + key[len(key)-12:]
		}
		short = append(short, key)
	}
	return strings.Join(short, " and ")
}

// suffix ends the names of the files that are encrypted.
func (r Recipients) suffix() string {
	if len(r) == 0 {
		return ""
	}
	return encryptedSuffix
}

// checkSame refuses to go on with a backup under other keys than it began with.
func (r Recipients) checkSame(begun Recipients, location string) error {
	switch {
	case slices.Equal(r, begun):
		return nil
	case len(begun) == 0:
		return fmt.Errorf("the backup in %s is not encrypted: choose another location for one that is", location)
	}
	return fmt.Errorf("the backup in %s is encrypted to %s: give --encrypt-to just that, or choose another location", location, begun)
}

func (r Recipients) encrypt(w io.Writer, write func(io.Writer) error) error {
	parsed, err := r.parse()
	if err != nil {
		return err
	} else if len(parsed) == 0 {
		return write(w)
	}
	sealing, err := age.Encrypt(w, parsed...)
	if err != nil {
		return err
	}
	if err := write(sealing); err != nil {
		return err
	}
	return sealing.Close()
}

func (r Recipients) seal(secret []byte) ([]byte, error) {
	var sealed bytes.Buffer
	err := r.encrypt(&sealed, func(w io.Writer) error {
		_, err := w.Write(secret)
		return err
	})
	return sealed.Bytes(), err
}

func (r Recipients) sealChecksums(e *entry) (err error) {
	if len(r) == 0 {
		return nil
	}
	var sums []byte
	for i := range e.Tables {
		sums, e.Tables[i].Checksum = binary.BigEndian.AppendUint64(sums, e.Tables[i].Checksum), 0
	}
	e.SealedChecksums, err = r.seal(sums)
	return err
}

// Identities are age private keys. With none, files are read as they are.
type Identities []age.Identity

// ParseIdentities reads a file such as age-keygen writes.
func ParseIdentities(file io.Reader) (Identities, error) {
	identities, err := age.ParseIdentities(file)
	if err != nil { // which may quote a secret
		return nil, errors.New("it is not a file of age identities, as age-keygen writes it")
	}
	return identities, nil
}

// opening returns the identities by which a backup is read.
func (ids Identities) opening(to Recipients, location string) (Identities, error) {
	switch {
	case len(to) == 0:
		return nil, nil
	case len(ids) == 0:
		return nil, fmt.Errorf("the backup in %s is encrypted to %s: pass --identity with the private key", location, to)
	}
	probe, err := to.seal(nil)
	if err != nil {
		return nil, err
	}
	if _, err := ids.unseal(probe); err != nil {
		return nil, fmt.Errorf("the backup in %s is encrypted to %s, and the identity is another's", location, to)
	}
	return ids, nil
}

func (ids Identities) decrypt(stored io.Reader) (io.Reader, error) {
	if len(ids) == 0 {
		return stored, nil
	}
	return age.Decrypt(stored, ids...)
}

func (ids Identities) unseal(sealed []byte) ([]byte, error) {
	secret, err := ids.decrypt(bytes.NewReader(sealed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(secret)
}

func (ids Identities) unsealChecksums(e *entry) error {
	if e.SealedChecksums == nil {
		return nil
	}
	sums, err := ids.unseal(e.SealedChecksums)
	if err != nil || len(sums) != 8*len(e.Tables) {
		return errors.Join(fmt.Errorf("the checksums of entry %d cannot be read", e.Number), err)
	}
	for i := range e.Tables {
		e.Tables[i].Checksum = binary.BigEndian.Uint64(sums[8*i:])
	}
	return nil
}
