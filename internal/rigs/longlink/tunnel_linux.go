package longlink

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// Attach makes a network namespace, from which this one's loopback addresses are reached over the link.
// What is sent from here uses the given congestion control. detach deletes all that Attach has made.
func (l *Link) Attach(namespace, congestion string) (detach func() error, _ error) {
	near, err := newDevice()
	if err != nil {
		return nil, err
	}
	far, err := newDevice()
	if err != nil {
		return nil, errors.Join(err, near.Close())
	}
	if err := run("ip netns add " + namespace); err != nil {
		return nil, errors.Join(err, near.Close(), far.Close())
	}
	detach = func() error { return errors.Join(near.Close(), far.Close(), run("ip netns delete "+namespace)) }
	// The far end's own loopback device stays down, so its route takes those addresses. Its address is among those for benchmarks (RFC 2544).
	script := strings.NewReplacer(
		"NEAR", near.Name(), "FAR", far.Name(), "SPACE", namespace, "ADDRESS", "198.18.1."+strings.TrimPrefix(near.Name(), devicePrefix), "CONTROL", congestion,
	).Replace(`ip link set FAR netns SPACE up
		ip -n SPACE address add ADDRESS dev FAR
		ip -n SPACE route add 127.0.0.0/8 dev FAR
		ip netns exec SPACE sysctl net.ipv4.conf.FAR.route_localnet=1
		ip link set NEAR up
		ip route add ADDRESS dev NEAR congctl lock CONTROL
		sysctl net.ipv4.conf.NEAR.route_localnet=1`)
	for command := range strings.Lines(script) {
		if err := run(command); err != nil {
			return nil, errors.Join(err, detach())
		}
	}
	go l.Carry(far, near)
	go l.Carry(near, far)
	return detach, nil
}

const devicePrefix = "longlink"

// newDevice makes a TUN device, which lasts until its file is closed. The file has the device's name.
func newDevice() (*os.File, error) {
	request, err := unix.NewIfreq(devicePrefix + "%d")
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("making a TUN device: %w", err), unix.Close(fd))
	}
	device := os.NewFile(uintptr(fd), request.Name())
	// The device's own queue must not be what loses a burst.
	if err := run("ip link set " + device.Name() + " txqueuelen 10000"); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	return device, nil
}

func run(command string) error {
	words := strings.Fields(command)
	if said, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, said)
	}
	return nil
}
