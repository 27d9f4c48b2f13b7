package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
)

var errWrongSecret = errors.New("the peer has a different cluster secret")

// clusterTLS returns the configuration of both ends of a connection. Every node derives the same
// key from the secret, and accepts just the peers that prove they hold it. The certificate only
// carries the public key: its names and dates mean nothing, since clocks may be hours off.
func clusterTLS(secret []byte) (*tls.Config, error) {
	if len(secret) == 0 {
		return nil, errors.New("the cluster secret is empty")
	}
	seed, err := hkdf.Key(sha256.New, secret, nil, "tidemark peer key v1", ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive the peer key: %w", err)
	}
	private := ed25519.NewKeyFromSeed(seed)
	public := private.Public().(ed25519.PublicKey)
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
			if len(s.PeerCertificates) == 0 || !public.Equal(s.PeerCertificates[0].PublicKey) {
				return errWrongSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true, // tickets expire by the wall clock
		DynamicRecordSizingDisabled: true,
	}, nil
}
