// Carries IPv4 packets between TUN devices, and holds each for a while. Many kernels lack netem, which could do the same.
//
//     delay LEAST_US MOST_US DEVICE...
//
// It creates the devices. A packet goes to the one whose place in the list, from 1, is the last byte of its destination.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <random>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Micros = std::chrono::microseconds;

// While packets are held, a device is looked at this often, so that one wake-up carries many.
constexpr Micros tick{250};
constexpr ssize_t last_byte_of_destination = 19;

struct Packet {
  int device;
  std::vector<unsigned char> bytes;
};

int create_device(const char *name) {
  ifreq request{};
  std::strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (device < 0 || ioctl(device, TUNSETIFF, &request) < 0) {
    std::perror("/dev/net/tun");
    std::exit(1);
  }
  return device;
}

void carry_from(int source, const std::vector<int> &devices, std::uniform_int_distribution<long> delay_us) {
  std::minstd_rand random(source);
  std::vector<unsigned char> buffer(1 << 16);
  // Equal keys keep their order, and no packet is due before the last one for its device. So none overtakes another.
  std::multimap<Clock::time_point, Packet> held;
  std::vector<Clock::time_point> last_due(devices.size());
  for (;;) {
    if (held.empty()) {
      pollfd readable{source, POLLIN, 0};
      poll(&readable, 1, -1);
    } else {
      std::this_thread::sleep_for(tick);
    }
    for (ssize_t size; (size = read(source, buffer.data(), buffer.size())) > last_byte_of_destination;) {
      const size_t place = buffer[last_byte_of_destination] - 1;
      if (buffer[0] >> 4 != 4 || place >= devices.size()) continue;
      last_due[place] = std::max(last_due[place], Clock::now() + Micros(delay_us(random)));
      held.emplace(last_due[place], Packet{devices[place], {buffer.begin(), buffer.begin() + size}});
    }
    while (!held.empty() && held.begin()->first <= Clock::now()) {
      const Packet packet = std::move(held.extract(held.begin()).mapped());
      // A device that is not up yet refuses it, which is a loss like any other.
      [[maybe_unused]] const ssize_t written = write(packet.device, packet.bytes.data(), packet.bytes.size());
    }
  }
}

}  // namespace

int main(int argc, char **argv) {
  if (argc < 4) return std::fputs("usage: delay LEAST_US MOST_US DEVICE...\n", stderr), 2;
  const std::uniform_int_distribution<long> delay_us(std::atol(argv[1]), std::atol(argv[2]));
  std::vector<int> devices;
  std::transform(argv + 3, argv + argc, std::back_inserter(devices), create_device);
  std::vector<std::thread> carriers;
  for (const int source : devices) carriers.emplace_back(carry_from, source, std::cref(devices), delay_us);
  carriers.front().join();
}
