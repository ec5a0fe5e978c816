// Prints the layout of one struct that leads to every kind of type. suite/layouts.rs knows what it must say.
#include <atomic>
#include <bitset>
#include <holdfast/collections.hpp>
#include <unordered_map>

using holdfast::Ptr;

enum class Colour : std::uint8_t { red };
struct Numbers {
  bool is_on;
  char letter;
  Colour colour;
  const int fixed;
  double level;
  __int128_t wide;
};

struct Arrays {
  char text[5];
  short grid[2][3];
  std::array<float, 2> pair;
  Numbers *many[1 << 27];
  Ptr<Numbers> links[1 << 16];
};

struct Flags {
  unsigned loaded : 1, : 2, axles : 7;
  bool late : 1;
  long id;
  long offset : 40;
};

struct __attribute__((packed)) Packed {
  char first;
  long second;
  double third;
};

struct Marker {};
struct Marked : Marker {
  int count = 3;
  Marker nothing;
};

namespace {
template <class T>
struct Node {
  T value;
  Node *next;
  void *any;
};
}  // namespace

class Money {
 public:
  explicit Money(long cents) : cents_(cents) {}

 protected:
  long cents_;
  HOLDFAST_FIELDS(Money, cents_);
};

struct Price : Money {
  int tax : 5;
  HOLDFAST_FIELDS(Price, tax, cents_);
};

#pragma GCC diagnostic ignored "-Wpedantic"
struct Route {
  int count;
  long stops[];
  HOLDFAST_FIELDS(Route, count, stops);
};

struct Either {
  int which;
  union {
    float real;
    long whole;
  };
  HOLDFAST_FIELDS(Either, which, real, whole);
};

class Foreign {
 public:
  Foreign();
  double cells[4];
};
template <>
struct holdfast::Describe<Foreign> : holdfast::Opaque<Foreign, double> {};

struct Standard {
  std::optional<Marked> maybe;
  std::pair<char, long> both;
  std::tuple<int, float> tuple;
  std::variant<int, Packed> variant;
  std::chrono::milliseconds wait;
  std::atomic<int> count;
  std::bitset<70> set;
  std::unique_ptr<Flags> owned;
  std::string name;
  std::vector<Standard> children;
  std::unordered_map<int, Either> map;
};

struct Collections {
  holdfast::Array<Marked> array;
  holdfast::Map<int, Ptr<Arrays>> map;
  holdfast::Queue<Ptr<Price>> queue;
  holdfast::ShardedQueue<Ptr<Foreign>> sharded;
};

int main() {
  struct All {
    Numbers numbers;
    Node<short> node;
    const Standard *standard;
    Ptr<Collections> collections;
    Route *route;
  };
  std::puts(holdfast::LayoutWriter::json_of<All>().c_str());
}
