package notary

import (
	"tally/internal/base/wire"
	"tally/verify"
)

// version is that of a request, an answer and an introduction. A request that is Leased differs only in its version.
const version, leasedVersion = 1, 2

// Append appends the request's encoding.
func (r Request) Append(dst []byte) []byte {
	w := wire.Writer(append(dst, r.version()))
	w.Raw(r.Cluster[:])
	r.Binding.Put(&w)
	r.To.Put(&w)
	w.U32(uint32(len(r.From)))
	for _, d := range r.From {
		d.Put(&w)
	}
	PutCertified(&w, r.Certified)
	r.Reach.Put(&w)
	return w
}

func (r Request) version() uint8 {
	if r.Leased {
		return leasedVersion
	}
	return version
}

// ParseRequest decodes what Append wrote.
func ParseRequest(raw []byte) (request Request, _ error) {
	const digestSize = 8 + 32
	r := wire.NewReader(raw)
	request.Leased = len(raw) > 0 && raw[0] == leasedVersion
	r.Version("a request to a notary", request.version())
	r.Fill(request.Cluster[:])
	request.Binding, request.To = ReadBinding(r), ReadDigest(r)
	for range r.Count(digestSize) {
		request.From = append(request.From, ReadDigest(r))
	}
	if len(request.From) > MaxFrom {
		r.Fail("a request to a notary has %d earlier digests, and may have %d", len(request.From), MaxFrom)
	}
	request.Certified, request.Reach = ReadCertified(r), ReadReach(r)
	return request, r.Done()
}

// Append appends the answer's encoding.
func (a Answer) Append(dst []byte) []byte {
	w := wire.Writer(append(dst, version, byte(a.Verdict)))
	w.Raw(a.Notary[:])
	w.U64(a.Syncs)
	putFlag(&w, a.Unbroken)
	return w
}

// ParseAnswer decodes what Append wrote.
func ParseAnswer(raw []byte) (a Answer, _ error) {
	r := wire.NewReader(raw)
	r.Version("a notary's answer", version)
	a.Verdict = Verdict(r.U8())
	r.Fill(a.Notary[:])
	a.Syncs, a.Unbroken = r.U64(), readFlag(r)
	if a.Verdict < Recorded || a.Verdict > Unknown || a.Notary == (ID{}) {
		r.Fail("a notary's answer has no known verdict, or names no notary")
	}
	return a, r.Done()
}

// Append appends the introduction's encoding.
func (i Introduction) Append(dst []byte) []byte {
	w := wire.Writer(append(dst, version))
	w.Raw(i.Notary[:])
	w.Bool(i.Taken)
	w.Bool(i.Serves)
	PutCertified(&w, i.Certified)
	i.Reach.Put(&w)
	return w
}

// ParseIntroduction decodes what Append wrote.
func ParseIntroduction(raw []byte) (i Introduction, _ error) {
	r := wire.NewReader(raw)
	r.Version("a notary's introduction", version)
	r.Fill(i.Notary[:])
	i.Taken, i.Serves, i.Certified, i.Reach = r.Bool(), r.Bool(), ReadCertified(r), ReadReach(r)
	return i, r.Done()
}

// PutCertified comes last in a message or a record, but for a Reach. The zero certificate takes no bytes, which is the fifth release's form.
func PutCertified(w *wire.Writer, c verify.Certificate) {
	if c != (verify.Certificate{}) {
		*w = c.Append(*w)
	}
}

// ReadCertified reads what PutCertified wrote.
func ReadCertified(r *wire.Reader) verify.Certificate {
	if r.Len() < verify.CertificateSize {
		return verify.Certificate{}
	}
	c, err := verify.ParseCertificate(r.Raw(verify.CertificateSize))
	if err != nil || c == (verify.Certificate{}) {
		r.Fail("it ends with something that is no certificate")
	}
	return c
}

// putFlag comes last, and takes no bytes unless the flag is set.
func putFlag(w *wire.Writer, set bool) {
	if set {
		w.Bool(true)
	}
}

func readFlag(r *wire.Reader) bool {
	set := r.Len() > 0
	if set && !r.Bool() {
		r.Fail("it ends with a flag that is not set")
	}
	return set
}

// Put writes the binding.
func (b Binding) Put(w *wire.Writer) {
	w.Raw(b.Notary[:])
	w.Raw(b.Record[:])
}

// ReadBinding reads what Put wrote.
func ReadBinding(r *wire.Reader) (b Binding) {
	r.Fill(b.Notary[:])
	r.Fill(b.Record[:])
	return b
}

// Put writes the digest.
func (d Digest) Put(w *wire.Writer) {
	w.U64(d.Syncs)
	w.Raw(d.Hash[:])
}

// ReadDigest reads what Put wrote.
func ReadDigest(r *wire.Reader) (d Digest) {
	d.Syncs = r.U64()
	r.Fill(d.Hash[:])
	return d
}
