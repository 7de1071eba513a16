package hashtree

import "os"

// space says which pages the newest commit does not use. Nearly all runs are one page long, so they are neither split nor joined.
type space struct {
	end  uint64
	free [][]uint64 // the first pages of runs, by their length
}

func pagesFor(size int) int { return (size + pageSize - 1) / pageSize }

func (s *space) take(pages int) (page uint64) {
	if pages < len(s.free) && len(s.free[pages]) > 0 {
		runs := s.free[pages]
		page, s.free[pages] = runs[len(runs)-1], runs[:len(runs)-1]
		return page
	}
	page, s.end = s.end, s.end+uint64(pages)
	return page
}

func (s *space) release(page uint64, pages int) {
	if pages == 0 {
		return
	}
	for len(s.free) <= pages {
		s.free = append(s.free, nil)
	}
	s.free[pages] = append(s.free[pages], page)
}

// writer stores one commit. It does nothing after its first error.
type writer struct {
	disk  *os.File
	space *space
	err   error
}

func (w *writer) writeAt(page uint64, content []byte) pointer {
	if w.err == nil { // Whole pages, so that the kernel need not read the rest first.
		_, w.err = w.disk.WriteAt(padded(content, pagesFor(len(content))), int64(page)*pageSize)
	}
	return pointer{page, uint32(len(content)), digestOf(content)}
}

func padded(content []byte, pages int) []byte {
	return append(content, make([]byte, pages*pageSize-len(content))...)
}

func (w *writer) sync() {
	if w.err == nil {
		w.err = w.disk.Sync()
	}
}

// root stores what has changed in a table.
func (w *writer) root(root item) item {
	for {
		switch level := w.subtree(root, true); len(level) {
		case 0:
			return item{}
		case 1:
			return item{stored: level[0].stored}
		default:
			root = item{changed: &node{items: level}}
		}
	}
}

// subtree stores what has changed below an item, and gives the items that take its place.
func (w *writer) subtree(parent item, last bool) []item {
	n := parent.changed
	if n == nil {
		return []item{parent}
	}
	if !n.leaf {
		var children []item
		for i, child := range n.items {
			children = append(children, w.subtree(child, last && i == len(n.items)-1)...)
		}
		n.items = children
	}
	return w.split(n, last)
}

// split stores a node in as many as it takes. A table mostly grows at its end, so there it leaves no room.
// Elsewhere that would shed one nearly empty page for each new key, so the last two pages share what is left.
func (w *writer) split(n *node, last bool) (parts []item) {
	for len(n.items) > 0 {
		count := n.fitting()
		if !last && count < len(n.items) {
			count = min(count, (len(n.items)+1)/2)
		}
		count = max(count, 1)
		content := (&node{n.leaf, n.items[:count]}).encode()
		parts = append(parts, item{key: n.items[0].key, stored: w.writeAt(w.space.take(pagesFor(len(content))), content)})
		n.items = n.items[count:]
	}
	return parts
}

// freeList takes its own pages before it frees those of the commit before, which must outlast a crash.
func (w *writer) freeList(dropped []pointer) pointer {
	pages := pagesFor(len(w.space.encode()) + freeRunSize*len(dropped))
	page := w.space.take(pages)
	for _, p := range dropped {
		w.space.release(p.page, pagesFor(int(p.size)))
	}
	return w.writeAt(page, padded(w.space.encode(), pages))
}
