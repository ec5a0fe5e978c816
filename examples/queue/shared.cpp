// A linked queue, filled and drained by four threads. README.md compares the two versions.
#include <cstdio>
#include <holdfast/plain.hpp>
#include <thread>
#include <vector>

struct Node {
  long value;
  Node *next;
};

struct Queue {
  Node *head = nullptr, *tail = nullptr;
  HOLDFAST_FIELDS(Queue, head, tail);

  void push(long value) {
    holdfast::plain::atomically([&] {
      Node *node = new (holdfast::plain::shared) Node{value, nullptr};
      (tail ? tail->next : head) = node;
      tail = node;
    });
  }

  // Returns 0 if the queue is empty.
  long pop() {
    long value = 0;
    holdfast::plain::atomically([&] {
      if (Node *node = head) {
        value = node->value;
        head = node->next;
        if (!head) tail = nullptr;
        delete node;
      }
    });
    return value;
  }
};

int main(int argc, char **argv) {
  holdfast::Space space(argc > 1 ? argv[1] : "holdfast-local/cluster.toml");
  holdfast::plain::use(space);
  Queue *queue = holdfast::plain::atomically([] {
    if (!holdfast::plain::root<Queue>("queue")) holdfast::plain::set_root("queue", new (holdfast::plain::shared) Queue);
    return holdfast::plain::root<Queue>("queue");
  });

  long sums[4] = {};
  std::vector<std::thread> threads;
  for (long &sum : sums) {
    threads.emplace_back([queue, &sum] {
      for (long value = 1; value <= 25; ++value) queue->push(value);
      while (long value = queue->pop()) sum += value;
    });
  }
  for (std::thread &thread : threads) thread.join();
  std::printf("%ld\n", sums[0] + sums[1] + sums[2] + sums[3]);
}
