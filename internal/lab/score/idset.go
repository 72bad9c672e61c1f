package score

// idSet is a bitmap in pages, so that sparse IDs cost little too.
type idSet map[uint64]*[idPageWords]uint64

const idPageWords = 64

func (s idSet) has(id uint64) bool {
	page := s[id/64/idPageWords]
	return page != nil && page[id/64%idPageWords]&(1<<(id%64)) != 0
}

func (s idSet) add(id uint64) {
	page := s[id/64/idPageWords]
	if page == nil {
		page = new([idPageWords]uint64)
		s[id/64/idPageWords] = page
	}
	page[id/64%idPageWords] |= 1 << (id % 64)
}
