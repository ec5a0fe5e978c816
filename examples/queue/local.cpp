// A linked queue, filled and drained by four threads. README.md compares the two versions.
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

struct Node {
  long value;
  Node *next;
};

struct Queue {
  Node *head = nullptr, *tail = nullptr;
  std::mutex mutex;

  void push(long value) {
    {
      std::lock_guard<std::mutex> lock(mutex);
      Node *node = new Node{value, nullptr};
      (tail ? tail->next : head) = node;
      tail = node;
    }
  }

  // Returns 0 if the queue is empty.
  long pop() {
    long value = 0;
    {
      std::lock_guard<std::mutex> lock(mutex);
      if (Node *node = head) {
        value = node->value;
        head = node->next;
        if (!head) tail = nullptr;
        delete node;
      }
    }
    return value;
  }
};

int main() {
  Queue *queue = new Queue;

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
