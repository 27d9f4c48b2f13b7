package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

var errWrongSecret = errors.New("the peer has a different cluster secret")

// peerKey derives the key pair of those who hold a secret.
func peerKey(secret []byte) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "tidemark peer key v1", ed25519.SeedSize)
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	private := ed25519.NewKeyFromSeed(seed)
	return private.Public().(ed25519.PublicKey), private
}

// SecretID returns a short name for a secret, or "" for none. It is the start of the public key, which anyone who connects is shown.
func SecretID(secret []byte) string {
	if len(secret) == 0 {
		return ""
	}
	public, _ := peerKey(secret)
	return hex.EncodeToString(public[:4])
}

// clusterTLS returns the configuration of both ends of a connection. A node shows the key of its secret, and accepts just the peers
// that prove they hold that key, or that of the other secret if there is one. The certificate only
// carries the public key: its names and dates mean nothing, since clocks may be hours off.
func clusterTLS(secret, other []byte) (*tls.Config, error) {
	if len(secret) == 0 {
		return nil, errors.New("the cluster secret is empty")
	}
	public, private := peerKey(secret)
	accepted := []ed25519.PublicKey{public}
	if len(other) > 0 {
		otherPublic, _ := peerKey(other)
		accepted = append(accepted, otherPublic)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, fmt.Errorf("make the peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // skips chains, names and dates; the handshake's signature is still checked
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !slices.ContainsFunc(accepted, func(key ed25519.PublicKey) bool { return key.Equal(s.PeerCertificates[0].PublicKey) }) {
				return errWrongSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true, // tickets expire by the wall clock
		DynamicRecordSizingDisabled: true,
	}, nil
}
