// Writes down what this program sends and gets back. ../record.py describes the lines.
#pragma once
#include <holdfast.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <string>
#include <vector>

using u64 = uint64_t;
using Numbers = std::vector<u64>;

inline hf_space *space;
inline int record_file;
inline std::atomic<u64> next_tag;

// Members of a JSON object, each with a comma before it.
struct Fields {
  std::string text;

  static std::string json(u64 number) { return std::to_string(number); }
  static std::string json(const std::string &word) { return '"' + word + '"'; }
  template <class T> static std::string json(const std::vector<T> &items) {
    std::string list;
    for (const T &item : items) list += (list.empty() ? "" : ",") + json(item);
    return '[' + list + ']';
  }
  template <class T> Fields &operator()(const char *name, const T &value) {
    text += ',' + json(name) + ':' + json(value);
    return *this;
  }
};

// One unbuffered write, so that a kill loses no line that the program has acted on.
inline void note(const char *kind, Fields fields) {
  const u64 now = std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
  const std::string line = "{\"is\":" + Fields::json(kind) + fields("at", now).text + "}\n";
  if (write(record_file, line.data(), line.size()) != ssize_t(line.size())) std::abort();
}

// Records a request, makes it, and records its answer. `request` gets the tag, and fills in the results.
template <class Request> hf_status recorded(const char *kind, Fields arguments, Request request) {
  const u64 tag = ++next_tag;
  note("sent", arguments("tag", tag)("kind", kind));
  Fields results;
  const hf_status status = request(tag, results);
  if (status != HF_OK) results = {};
  if (status != HF_OK && status != HF_LAPSED) fprintf(stderr, "%s %lu: %s\n", kind, tag, hf_last_error());
  note("got", results("tag", tag)("status", hf_status_name(status)));
  return status;
}

inline void ok(hf_status status) {
  if (status != HF_OK) throw status;
}

template <class Body> hf_status status_of(Body body) {
  try {
    body();
    return HF_OK;
  } catch (hf_status status) {
    return status;
  }
}

template <class Body> hf_status run(unsigned flags, Body body) {
  const auto enter = [](hf_section *section, void *body) {
    return status_of([&] { (*static_cast<Body *>(body))(section); });
  };
  return hf_run(space, flags, enter, &body);
}

template <class Body> hf_status recorded_section(const char *kind, unsigned flags, Fields arguments, Body body) {
  return recorded(kind, arguments, [&](u64 tag, Fields &results) {
    return run(flags, [&](hf_section *section) { body(section, tag, results = {}); });
  });
}
