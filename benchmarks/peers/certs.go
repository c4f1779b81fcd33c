package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// One certificate signs itself, and serves every node and caller. Its key is of the kind that Flotilla's are.
const (
	certificateName = "peers"
	trustFile       = "ca.pem"
	identityFile    = "identity.pem" // The key, and then the certificate.
)

// certsCommand writes both files into --certs.
func certsCommand(o options) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: certificateName},
		DNSNames:              []string{certificateName},
		IPAddresses:           o.hosts(),
		NotBefore:             time.Now().Add(-time.Hour),
		NotAfter:              time.Now().AddDate(0, 1, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	certificate, signing := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, encoding := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(signing, encoding); err != nil {
		return err
	}
	trust := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	identity := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), trust...)
	return errors.Join(os.WriteFile(filepath.Join(o.Certs, trustFile), trust, 0o644), os.WriteFile(filepath.Join(o.Certs, identityFile), identity, 0o600))
}

// clientTLS is nil without --certs.
func clientTLS(o options) (*tls.Config, error) {
	if o.Certs == "" {
		return nil, nil
	}
	path := filepath.Join(o.Certs, identityFile)
	identity, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(identity.Leaf)
	return &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: roots, ServerName: certificateName}, nil
}
