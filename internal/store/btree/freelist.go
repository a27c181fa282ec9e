package btree

// The database's header is on its first page. It leads to a chain of trunks, each of which lists free pages.
const (
	headerPage   = 1
	pageCountAt  = 28
	firstTrunkAt = 32
	freeCountAt  = 36

	nextTrunkAt   = 0
	listedCountAt = 4 // the list follows

	// lockPage is never used, since some systems lock bytes there.
	lockPage = 1<<30/PageSize + 1
)

// allocate takes a free page, or else adds one to the database.
func (e *Editor) allocate() (number uint32, _ *Page, _ error) {
	header, err := e.Pager.Write(headerPage)
	if err != nil {
		return 0, nil, err
	}
	number = header.long(firstTrunkAt)
	if number == 0 {
		number = header.long(pageCountAt) + 1
		if number == lockPage {
			number++
		}
		header.setLong(pageCountAt, number)
		return number, e.Pager.Blank(number), nil
	}
	trunk, err := e.Pager.Write(number)
	if err != nil {
		return 0, nil, err
	}
	header.setLong(freeCountAt, header.long(freeCountAt)-1)
	if listed := trunk.long(listedCountAt); listed == 0 {
		header.setLong(firstTrunkAt, trunk.long(nextTrunkAt))
	} else {
		number = trunk.long(listedCountAt + pageNumberBytes*int(listed))
		trunk.setLong(listedCountAt, listed-1)
	}
	e.Forget(number) // SQLite frees a page without writing it.
	return number, e.Pager.Blank(number), nil
}

// FreePages lists the free pages whose content does not matter, which are all but the trunks.
func (e *Editor) FreePages() (numbers []uint32, _ error) {
	p, err := e.Pager.Read(headerPage)
	if err != nil {
		return nil, err
	}
	for trunk := p.long(firstTrunkAt); trunk != 0; trunk = p.long(nextTrunkAt) {
		if p, err = e.Pager.Read(trunk); err != nil {
			return nil, err
		}
		for i := range int(p.long(listedCountAt)) {
			numbers = append(numbers, p.long(listedCountAt+pageNumberBytes*(1+i)))
		}
	}
	return numbers, nil
}
