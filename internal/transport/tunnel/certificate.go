package tunnel

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"math/big"
	"time"
)

// A browser accepts a certificate that no authority has signed if the page gives its hash, and it lasts
// at most 14 days. So that no ticket or address has to carry a hash, both ends derive the certificate
// from the week. Its private key is therefore known to everyone, and the certificate proves nothing.
const (
	week = 7 * 24 * time.Hour
	// clockSlack is how far the two ends' clocks may differ.
	clockSlack = 3 * 24 * time.Hour
)

// certificate returns the certificate of the week that has now in it, and its key.
func certificate(now time.Time) (der []byte, key *ecdsa.PrivateKey, err error) {
	seed := sha256.Sum256([]byte("tidewatch tunnel 1"))
	if key, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed[:]); err != nil {
		return nil, nil, err
	}
	monday := now.UTC().Truncate(week)
	form := &x509.Certificate{
		SerialNumber: big.NewInt(monday.Unix()), Subject: pkix.Name{CommonName: "tidewatch"}, KeyUsage: x509.KeyUsageDigitalSignature,
		NotBefore: monday.Add(-clockSlack), NotAfter: monday.Add(week + clockSlack),
	}
	der, err = x509.CreateCertificate(nil, form, form, key.Public(), repeatable{key})
	return der, key, err
}

// repeatable signs as RFC 6979 says, so that every device makes the same signature.
type repeatable struct{ *ecdsa.PrivateKey }

func (r repeatable) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	return r.PrivateKey.Sign(nil, digest, options)
}

// CertificateHashes returns the hashes of the certificates that a replica may show, if its clock is near now.
func CertificateHashes(now time.Time) (hashes [2][sha256.Size]byte, err error) {
	for i, theirs := range []time.Time{now.Add(-clockSlack), now.Add(clockSlack)} {
		der, _, err := certificate(theirs)
		if err != nil {
			return hashes, err
		}
		hashes[i] = sha256.Sum256(der)
	}
	return hashes, nil
}
