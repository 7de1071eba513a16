package sim

import (
	"reflect"
	"slices"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// image is a snapshot of a machine's memory and disk: its mark, its process, and the messages that it has not read yet.
type image struct {
	at        time.Duration
	disk      disk
	host      host
	lostTime  time.Duration
	process   *process // nil if it was down
	unread    []consensus.Envelope
	whole     []verify.PublicKey
	said      int // how much the voters had said then
	permitted int // and how much this one had signed under permits

	notary *notaryHost
	former former
}

// unreadFor is how long after an image a message can have been in the machine's buffers.
const unreadFor = 3 * ms

// mayTakeImage leaves out what notaries promise nothing of: a voter that has none, or whose notary has gone back.
func (m *machine) mayTakeImage() bool {
	return m.notary != nil && !m.twin && !m.notaryWentBack
}

func (m *machine) takeImage() *image {
	i := &image{at: m.w.now, disk: m.disk.copy(), host: m.host, lostTime: m.lostTime, notary: m.notary, former: m.former, whole: slices.Clip(m.whole), said: len(m.w.said), permitted: len(m.permitted)}
	if m.process != nil {
		i.process = m.clone()
	}
	m.images = append(m.images, i)
	return i
}

func (p *process) clone() *process {
	q := &process{
		core: p.core, binding: p.binding, blocks: slices.Clone(p.blocks), places: slices.Clone(p.places), commits: slices.Clone(p.commits),
		syncing: p.syncing, call: p.call, elsewhere: p.elsewhere,
	}
	unshare(reflect.ValueOf(&q.core).Elem(), map[any]reflect.Value{})
	return q
}

// revertTo puts a running machine back. Its connections outlast that.
func (m *machine) revertTo(i *image) {
	w := m.w
	w.note("memories reverted", m.identity, i.at)
	m.crash()
	w.orphanSwaps(m)
	if seat, seated := w.truth.members().SeatOf(m.identity); seated && len(m.disk.keys) > 0 && !slices.Contains(i.disk.keys, m.disk.keys[len(m.disk.keys)-1]) {
		m.outbid = w.truth.members().Seats[seat].Key
	}
	m.disk, m.host, m.notary, m.lostTime = i.disk.copy(), i.host, i.notary, i.lostTime+w.now-i.at
	m.former = i.former
	m.reverted, m.whole, w.reverted = true, nil, true
	if !m.lacks(w.said[i.said:], func(s said) bool { return s.by == m }) {
		m.whole = i.whole
	}
	m.harm()
	m.noteRevert()
	if m == w.clocks.second && (i.process == nil || !i.process.core.Report().Clock.Seconded) { // as at a start
		m.skew = 0
	}
	if i.process == nil {
		w.after(0, m.start)
		return
	}
	if m.process = i.process.clone(); m.core.Disk().Permit == 0 {
		m.undone = append(m.undone, m.permitted[i.permitted:]...)
	}
	if m.syncing {
		m.sync()
	}
	if m.call != nil {
		m.callNotary()
	}
	m.later(0, m.apply)
	m.step(func(consensus.Clock) {})
	for _, e := range slices.Clone(i.unread) {
		m.deliver(e.Peer, e.Message)
	}
}

// startImages snapshots running machines, and puts them back to any moment.
func (w *world) startImages() {
	w.whileFaulty(pick(w, 25*ms, 80*ms), func() {
		all := w.oneIn(2)
		for _, m := range w.machines {
			if m.mayTakeImage() && (all || w.oneIn(3)) {
				m.takeImage()
			}
		}
	})
	w.whileFaulty(pick(w, 60*ms, 200*ms), func() {
		back, only := pick(w, 1, 1, 2, 4, 12), pick(w, nil, pick(w, w.machines...), pick(w, w.machines...))
		for _, m := range w.machines {
			if len(m.images) == 0 || m != only && (only != nil || w.oneIn(4)) {
				continue
			}
			if i := m.images[max(0, len(m.images)-back)]; w.mayLose(m) {
				m.revertTo(i)
				if w.oneIn(3) { // It then runs for long before it is refused.
					w.stopNotary(m)
				}
			}
		}
		if w.oneIn(2) {
			w.net.rewire(w)
		}
	})
}

// stutter has a machine live one moment twice, while its notary is down. Nothing refuses it, and a leader's two lives may each reach one peer.
func (w *world) stutter(m *machine) {
	if leader := m.leader(); leader != nil && !w.oneIn(4) {
		m = leader
	}
	if !m.mayTakeImage() || !m.running() {
		return
	}
	i, life := m.takeImage(), pick(w, 3*ms, 10*ms, 30*ms)
	m.notary.downUntil = w.now + pick(w, 0, life, 2*life)
	hide := func() {
		w.net.heal(w)
		w.net.delay[m.place][w.rand.IntN(len(w.machines))] = cut
	}
	hide()
	w.after(life, func() {
		if !w.calm && slices.Contains(m.images, i) && w.mayLose(m) {
			m.revertTo(i)
			hide()
		}
	})
}

func (m *machine) leader() *machine {
	if m.process == nil || m.core.Leader() == consensus.NoLeader {
		return nil
	}
	identity := m.core.Membership().Seats[m.core.Leader()].Identity
	return m.w.machines[slices.IndexFunc(m.w.machines, func(o *machine) bool { return o.identity == identity })]
}

// unchanging types are shared between a core and its copies.
var unchanging = map[reflect.Type]bool{
	reflect.TypeFor[*consensus.Batch](): true, reflect.TypeFor[*consensus.Status](): true, reflect.TypeFor[verify.Trust](): true, reflect.TypeFor[verify.Run](): true,
	reflect.TypeFor[verify.Membership](): true, reflect.TypeFor[verify.Tail](): true, reflect.TypeFor[consensus.Recorder](): true, reflect.TypeFor[consensus.Value](): true,
}

// unshare replaces all that an addressable value points to by copies. Seen holds the pointers that it has already copied.
func unshare(v reflect.Value, seen map[any]reflect.Value) {
	t := v.Type()
	if t.Kind() <= reflect.Complex128 || unchanging[t] {
		return
	}
	v = reflect.NewAt(t, v.Addr().UnsafePointer()).Elem() // The core's fields are not exported.
	switch kind := t.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			unshare(v.Field(i), seen)
		}
	case kind == reflect.Array:
		unshareElements(v, seen)
	case v.IsZero():
	case kind == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(t, 0, v.Len()), v))
		unshareElements(v, seen)
	case kind == reflect.Interface:
		v.Set(unshared(v.Elem(), seen))
	case kind == reflect.Pointer:
		old := [2]any{v.UnsafePointer(), t}
		if _, done := seen[old]; !done {
			seen[old] = reflect.New(t.Elem())
			seen[old].Elem().Set(v.Elem())
			unshare(seen[old].Elem(), seen)
		}
		v.Set(seen[old])
	case kind == reflect.Map:
		copied := reflect.MakeMapWithSize(t, v.Len())
		for i := v.MapRange(); i.Next(); {
			copied.SetMapIndex(i.Key(), unshared(i.Value(), seen))
		}
		v.Set(copied)
	}
}

func unshareElements(v reflect.Value, seen map[any]reflect.Value) {
	for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ {
		unshare(v.Index(i), seen)
	}
}

func unshared(v reflect.Value, seen map[any]reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	unshare(copied, seen)
	return copied
}
