package readplan

// CompletePair adds the empty frames by which the request reaches both nodes of a pair that validates the gateway's cache, and reports
// whether it can. It prefers a partner of one of anchors, which are nodes that answer the request anyway. Otherwise it asks one of
// candidates and a partner of that.
func (p *Plan[C]) CompletePair(anchors, candidates []int32, listPartners func(nodeIndex int32) []int32) bool {
	for _, anchor := range anchors {
		if partner := p.SelectNode(listPartners(anchor), NoNode); partner != NoNode {
			p.Frames = append(p.Frames, Frame{NodeIndex: partner})
			return true
		}
	}
	for excluded := NoNode; ; {
		first := p.SelectNode(candidates, excluded)
		if first == NoNode {
			return false
		}
		if partner := p.SelectNode(listPartners(first), NoNode); partner != NoNode {
			p.Frames = append(p.Frames, Frame{NodeIndex: first}, Frame{NodeIndex: partner})
			return true
		}
		if excluded != NoNode {
			return false
		}
		excluded = first
	}
}
