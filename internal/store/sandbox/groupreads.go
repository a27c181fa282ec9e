package sandbox

import "context"

// ReadsGroups reports whether what a statement gives or does may depend on rows of a partitioned table. It compiles the statement afresh.
func (s *Scratch) ReadsGroups(ctx context.Context, sql string) (reads bool, err error) {
	if kind := KindOf(sql); kind != Read && kind != Write {
		return false, nil
	}
	if err := s.usable(); err != nil {
		return false, err
	}
	isPartitioned := func(name string) bool {
		t := s.catalog.Table(name)
		return t != nil && t.PartitionColumn() >= 0
	}
	s.conn.onRead = func(table, _ string) { reads = reads || isPartitioned(table) || s.catalog.InFullText(table) }
	s.onChange = func(table string) { reads = reads || isPartitioned(table) } // Such a statement may read no column.
	defer func() { s.conn.onRead, s.onChange = nil, nil }()
	err = s.conn.guarded(ctx, func() error {
		s.conn.compiles(sql) // If it does not, running it will say why.
		return nil
	})
	// The authorizer does not hear of a join with USING, nor of INSERT ... SELECT *. And just after a change of the schema, the statement may not compile yet.
	doNamesCount := s.shaped != s.catalog
	for t := range tokens(sql) {
		doNamesCount = doNamesCount || t.is("SELECT")
		reads = reads || doNamesCount && t.isName() && isPartitioned(t.name())
	}
	return reads, err
}

// HasChangedSchema reports whether the transaction has a schema of its own.
func (s *Scratch) HasChangedSchema() bool { return s.catalog != s.version.Catalog }
