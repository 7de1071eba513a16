package registry

import (
	"crypto/rand"
	"time"

	"tally/internal/notary"
	"tally/internal/notary/record"
	"tally/verify"
)

// Decide answers a request of the voter that the transport has authenticated, once the disk holds what the answer rests on.
func (r *Registry) Decide(voter string, request notary.Request) (notary.Answer, error) {
	return r.Begin(voter, request)()
}

// Begin is the part of Decide that fixes a request's turn, and waits for no disk. Finish is the rest.
func (r *Registry) Begin(voter string, request notary.Request) (finish func() (notary.Answer, error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	answer, changed, refusal := r.state.Decide(voter, request)
	if changed != nil {
		r.put(*changed)
	}
	changes := r.changes
	return func() (notary.Answer, error) {
		if err := r.save(changes); err != nil {
			return notary.Answer{}, err
		}
		r.requests.Add(1)
		return answer, refusal
	}
}

// Introduce waits for any write in hand, so that a notary whose disk hangs does not seem to be well.
func (r *Registry) Introduce(voter string, cluster verify.ClusterID) (notary.Introduction, error) {
	r.mu.Lock()
	introduction, changes := r.state.Introduce(voter, cluster), r.changes
	r.mu.Unlock()
	return introduction, r.save(changes)
}

// ID waits as Introduce does.
func (r *Registry) ID() (notary.ID, error) {
	introduction, err := r.Introduce("", verify.ClusterID{})
	return introduction.Notary, err
}

// Glance is Introduce for a status, and waits for no write.
func (r *Registry) Glance(cluster verify.ClusterID) notary.Introduction {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.Introduce("", cluster)
}

// AllowFirstStart stores the record for the key that a genesis gives a voter. Only whoever has just made that key may call it.
func (r *Registry) AllowFirstStart(cluster verify.ClusterID, voter string) (binding notary.Binding, err error) {
	rand.Read(binding.Record[:])
	r.mu.Lock()
	r.put(notary.First(binding.Record, cluster, voter))
	r.mu.Unlock()
	binding.Notary, err = r.ID()
	return binding, err
}

// put needs mu.
func (r *Registry) put(changed notary.Record) {
	_, known := r.state.Records[changed.ID]
	r.state.Records[changed.ID], r.unsaved[changed.ID] = changed, r.unsaved[changed.ID] || !known
	r.changes++
}

// save returns once a number of changes are durable.
func (r *Registry) save(changes uint64) error {
	if r.saved.Load() >= changes {
		return nil
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	if r.failure != nil || r.saved.Load() >= changes {
		return r.failure
	}
	began := time.Now()
	r.busySince.Store(&began)
	r.failure = r.writeUnsaved()
	r.busySince.Store(nil)
	r.syncs.Add(1)
	r.syncTime.Add(int64(time.Since(began)))
	if r.failure != nil {
		close(r.failed)
	}
	return r.failure
}

func (r *Registry) writeUnsaved() error {
	var opened, moved []notary.Record
	r.mu.Lock()
	for id, isNew := range r.unsaved {
		if isNew {
			opened = append(opened, r.state.Records[id])
		} else {
			moved = append(moved, r.state.Records[id])
		}
	}
	clear(r.unsaved)
	changes, records := r.changes, len(r.state.Records)
	r.mu.Unlock()
	for _, held := range opened {
		if err := record.Create(r.fs, r.pathOf(held.ID), encodeRecord(held)); err != nil {
			return err
		}
		if len(annexOf(held)) > 0 { // A request has moved it already.
			moved = append(moved, held)
		}
	}
	if opened != nil {
		if err := r.writeHead(records); err != nil {
			return err
		}
	}
	for _, held := range moved {
		if err := r.rewrite(held); err != nil {
			return err
		}
	}
	r.saved.Store(changes)
	return nil
}

func (r *Registry) rewrite(held notary.Record) (err error) {
	file := r.written[held.ID]
	if file == nil {
		if file, _, err = record.Open(r.fs, r.pathOf(held.ID)); err != nil {
			return err
		}
		r.written[held.ID] = file
	}
	return file.Save(encodeRecord(held), annexOf(held)...)
}
