package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"
)

const (
	caFile   = "ca.pem"
	certFile = "cert.pem"
	keyFile  = "key.pem"
)

// CAFile returns the path of the authority that clients must trust, or "" if the nodes serve plain text.
func (c *Cluster) CAFile() string {
	if !c.cfg.TLS {
		return ""
	}
	return c.path(caFile)
}

// ClientTLS returns a configuration that trusts the nodes, or nil if they serve plain text.
func (c *Cluster) ClientTLS() *tls.Config { return c.clientTLS.Clone() }

// prepareTLS makes the certificates, unless an earlier run has.
func (c *Cluster) prepareTLS() error {
	authority, err := os.ReadFile(c.CAFile())
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = c.issueCertificates()
	}
	if err != nil {
		return fmt.Errorf("preparing the TLS certificates: %w", err)
	}
	c.clientTLS = &tls.Config{RootCAs: x509.NewCertPool()}
	if !c.clientTLS.RootCAs.AppendCertsFromPEM(authority) {
		return fmt.Errorf("%s holds no PEM certificate: delete it to get a new one", c.CAFile())
	}
	return nil
}

// issueCertificates writes one certificate for all nodes, and returns the authority's.
// The authority's key is never stored, so trusting it vouches for nothing else.
func (c *Cluster) issueCertificates() (authorityPEM []byte, err error) {
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Tidemark local authority"},
		IsCA:    true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	authority, authorityKey, err := certify(authority, nil, nil)
	if err != nil {
		return nil, err
	}
	leaf, key, err := certify(&x509.Certificate{
		Subject:     pkix.Name{CommonName: "Tidemark local node"},
		IPAddresses: []net.IP{net.ParseIP(loopback), net.ParseIP(RelayHost)}, DNSNames: []string{"localhost"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}, authority, authorityKey)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(
		writeAtomically(c.path(keyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
		writeAtomically(c.path(certFile), certificatePEM(leaf)),
	); err != nil {
		return nil, err
	}
	authorityPEM = certificatePEM(authority)
	return authorityPEM, writeAtomically(c.CAFile(), authorityPEM) // written last, because its presence means that all three files exist
}

// certify gives a template a new key, and signs it. Without an issuer it signs itself.
func certify(template, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	// macOS refuses a server's certificate that lasts over 825 days.
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(2, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return cert, key, err
}

func certificatePEM(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}
