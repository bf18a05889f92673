package transport

import (
	"maps"
	"slices"
	"sync"
)

// Pool is a concurrent map of address to Channel, for control traffic.
type Pool struct {
	options ChannelOptions

	mutex    sync.Mutex
	channels map[string]*Channel
	closed   bool
}

// NewPool returns an empty pool whose channels use options.
func NewPool(options ChannelOptions) *Pool {
	return &Pool{options: options, channels: map[string]*Channel{}}
}

// Get returns the channel to address. After Close, that channel fails every call with ErrNotSent.
func (p *Pool) Get(address string) *Channel {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	channel := p.channels[address]
	if channel == nil {
		channel = NewChannel(address, p.options)
		if p.closed {
			channel.Close()
			return channel
		}
		p.channels[address] = channel
	}
	return channel
}

// Network returns the network that the pool's channels dial, with its credentials.
func (p *Pool) Network() Network {
	return p.options.Network
}

// CheckLiveness calls Channel.CheckLiveness on every channel.
func (p *Pool) CheckLiveness() {
	p.mutex.Lock()
	channels := slices.Collect(maps.Values(p.channels))
	p.mutex.Unlock()
	for _, channel := range channels {
		channel.CheckLiveness()
	}
}

// Remove closes the channel to address, if there is one. A later Get creates a new channel.
func (p *Pool) Remove(address string) {
	p.mutex.Lock()
	channel := p.channels[address]
	delete(p.channels, address)
	p.mutex.Unlock()
	if channel != nil {
		channel.Close()
	}
}

// Close closes every channel.
func (p *Pool) Close() {
	p.mutex.Lock()
	channels := p.channels
	p.channels, p.closed = nil, true
	p.mutex.Unlock()
	for _, channel := range channels {
		channel.Close()
	}
}
