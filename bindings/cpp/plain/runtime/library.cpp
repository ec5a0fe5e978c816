// Stand-ins for the parts of the C and C++ libraries that ordinary code needs, and that are not in headers.
//
// This file is compiled with the pass, so what runs is the twins of these functions. It is also compiled with
// -fno-builtin, so that no loop becomes a call to the very function that it stands in for.
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <list>
#include <map>
#include <string>
#include <unordered_map>

#include "block.hpp"
#include "uninstrumented.hpp"

// The headers leave these to libstdc++.so, which has no twins.
template class std::allocator<char>;
template class std::basic_string<char>;
template class std::allocator<wchar_t>;
template class std::basic_string<wchar_t>;

namespace holdfast::plain {
namespace {

using std::size_t;

// ---- Bytes and C strings ----

int compare_bytes(const unsigned char *left, const unsigned char *right, size_t len) {
  for (size_t nth = 0; nth < len; ++nth) {
    if (left[nth] != right[nth]) return left[nth] - right[nth];
  }
  return 0;
}

const char *find_byte(const char *bytes, int byte, size_t len) {
  for (size_t nth = 0; nth < len; ++nth) {
    if (bytes[nth] == static_cast<char>(byte)) return bytes + nth;
  }
  return nullptr;
}

int compare_bounded(const unsigned char *left, const unsigned char *right, size_t limit) {
  for (size_t nth = 0; nth < limit; ++nth) {
    if (left[nth] != right[nth] || !left[nth]) return left[nth] - right[nth];
  }
  return 0;
}

size_t text_length(const char *text) { return bounded_length(text, SIZE_MAX); }
int compare_texts(const unsigned char *left, const unsigned char *right) { return compare_bounded(left, right, SIZE_MAX); }

const char *find_letter_or_end(const char *text, int letter) {
  while (*text && *text != static_cast<char>(letter)) ++text;
  return text;
}

const char *find_letter(const char *text, int letter) {
  text = find_letter_or_end(text, letter);
  return *text == static_cast<char>(letter) ? text : nullptr;
}

const char *find_last_byte(const char *bytes, int byte, size_t len) {
  while (len-- > 0) {
    if (bytes[len] == static_cast<char>(byte)) return bytes + len;
  }
  return nullptr;
}

const char *find_last_letter(const char *text, int letter) { return find_last_byte(text, letter, text_length(text) + 1); }

const char *find_text(const char *text, const char *wanted) {
  const size_t len = text_length(wanted);
  for (;; ++text) {
    if (!compare_bounded(reinterpret_cast<const unsigned char *>(text), reinterpret_cast<const unsigned char *>(wanted), len)) return text;
    if (!*text) return nullptr;
  }
}

// How many letters at the start are among `letters`, or are not.
template <bool are_among>
size_t span(const char *text, const char *letters) {
  const size_t count = text_length(letters);
  size_t len = 0;
  while (text[len] && (find_byte(letters, text[len], count) != nullptr) == are_among) ++len;
  return len;
}

const char *find_any_letter(const char *text, const char *letters) {
  text += span<false>(text, letters);
  return *text ? text : nullptr;
}

char *copy_text_to_end(char *to, const char *from) {
  const size_t len = text_length(from);
  std::memmove(to, from, len + 1);
  return to + len;
}

char *copy_text(char *to, const char *from) {
  copy_text_to_end(to, from);
  return to;
}

char *append_text(char *to, const char *from) {
  copy_text_to_end(to + text_length(to), from);
  return to;
}

char *append_bounded(char *to, const char *from, size_t limit) {
  char *const end = to + text_length(to);
  const size_t len = bounded_length(from, limit);
  std::memmove(end, from, len);
  end[len] = 0;
  return to;
}

char *copy_padded(char *to, const char *from, size_t room) {
  const size_t len = bounded_length(from, room);
  std::memmove(to, from, len);
  std::memset(to + len, 0, room - len);
  return to;
}

char *duplicate_bounded(const char *text, size_t limit) {
  char *const copy = static_cast<char *>(std::malloc(bounded_length(text, limit) + 1));
  if (!copy) return nullptr;
  *copy = 0;
  return append_bounded(copy, text, limit);
}

char *duplicate_text(const char *text) { return duplicate_bounded(text, SIZE_MAX); }

const char *find_bytes(const char *bytes, size_t len, const char *wanted, size_t wanted_len) {
  const size_t place = std::string_view(bytes, len).find(wanted, 0, wanted_len);
  return place == std::string_view::npos ? nullptr : bytes + place;
}

char *next_token(char *text, const char *separators, char **rest) {
  if (!text) text = *rest;
  text += span<true>(text, separators);
  char *const end = text + span<false>(text, separators);
  *rest = *end ? end + 1 : end;
  if (*end) *end = 0;
  return end == text ? nullptr : text;
}

char *split_off(char **rest, const char *separators) {
  char *const token = *rest;
  if (!token) return nullptr;
  char *const end = token + span<false>(token, separators);
  *rest = *end ? end + 1 : nullptr;
  if (*end) *end = 0;
  return token;
}

const char *find_byte_unbounded(const char *bytes, int byte) { return find_byte(bytes, byte, SIZE_MAX); }

char *copy_up_to(char *to, const char *from, int byte, size_t room) {
  const char *const last = find_byte(from, byte, room);
  const size_t len = last ? last + 1 - from : room;
  std::memmove(to, from, len);
  return last ? to + len : nullptr;
}

char *copy_padded_to_end(char *to, const char *from, size_t room) { return copy_padded(to, from, room) + bounded_length(from, room); }
void copy_from(const void *from, void *to, size_t len) { std::memmove(to, from, len); }
void zero_bytes(void *to, size_t len) { std::memset(to, 0, len); }

// For _FORTIFY_SOURCE.
void zero_bytes_checked(void *to, size_t len, size_t room) {
  if (len > room) std::abort();
  zero_bytes(to, len);
}

template <auto copy>
char *copy_text_checked(char *to, const char *from, size_t room) {
  if (text_length(from) >= room) std::abort();
  return copy(to, from);
}

char *append_text_checked(char *to, const char *from, size_t room) {
  if (text_length(to) + text_length(from) >= room) std::abort();
  return append_text(to, from);
}

char *append_bounded_checked(char *to, const char *from, size_t limit, size_t room) {
  if (text_length(to) + bounded_length(from, limit) >= room) std::abort();
  return append_bounded(to, from, limit);
}

template <auto copy>
char *copy_padded_checked(char *to, const char *from, size_t len, size_t room) {
  if (len > room) std::abort();
  return copy(to, from, len);
}

// ---- What std::wstring calls ----

size_t wide_length(const wchar_t *text) { return bounded_length(text, SIZE_MAX); }
void *move_wide(wchar_t *to, const wchar_t *from, size_t len) { return std::memmove(to, from, len * sizeof *to); }
wchar_t *fill_wide(wchar_t *to, wchar_t letter, size_t len) { return std::fill_n(to, len, letter) - len; }

template <auto operation, class Source>
void *wide_checked(wchar_t *to, Source source, size_t len, size_t room) {
  if (len > room) std::abort();
  return operation(to, source, len);
}

int compare_wide(const wchar_t *left, const wchar_t *right, size_t len) {
  const auto [in_left, in_right] = std::mismatch(left, left + len, right);
  return in_left == left + len ? 0 : *in_left < *in_right ? -1 : 1;
}

const wchar_t *find_wide(const wchar_t *text, wchar_t letter, size_t len) {
  const wchar_t *const found = std::find_if(text, text + len, [=](wchar_t other) { return other == letter; });
  return found == text + len ? nullptr : found;
}

// ---- Functions that the library's own code computes, on local copies ----

template <class Number, class Part, Number (*split)(Number, Part *)>
Number split_number(Number number, Part *into) {
  Part part;
  const Number rest = uninstrumented([&] { return split(number, &part); });
  *into = part;
  return rest;
}

template <class Number, Number (*divide)(Number, Number, int *)>
Number divide_number(Number number, Number divisor, int *into) {
  int quotient = 0;
  const Number rest = uninstrumented([&] { return divide(number, divisor, &quotient); });
  *into = quotient;
  return rest;
}

template <class Number, Number (*compute)(Number, int *)>
Number log_gamma(Number number) {
  int sign;
  const Number result = uninstrumented([&] { return compute(number, &sign); });
  signgam = sign;
  return result;
}

template <class Number, void (*compute)(Number, Number *, Number *)>
void sine_and_cosine(Number angle, Number *sine_into, Number *cosine_into) {
  Number sine, cosine;
  uninstrumented([&] { compute(angle, &sine, &cosine); });
  *sine_into = sine;
  *cosine_into = cosine;
}

template <auto generator, class Word, size_t count>
auto draw(Word *state) {
  Word copy[count];
  std::copy_n(state, count, copy);
  const auto number = uninstrumented([&] { return generator(copy); });
  std::copy_n(copy, count, state);
  return number;
}

char *read_environment(const char *name) {
  // An executor declines this read, and so does not answer from its own environment.
  if (!environ) return nullptr;
  const OwnString copy(name);
  return uninstrumented([&] { return std::getenv(copy.c_str()); });
}

using RehashPolicy = std::__detail::_Prime_rehash_policy;

template <auto method, class... Sizes>
auto ask_policy(RehashPolicy *policy, Sizes... sizes) {
  RehashPolicy copy = *policy;
  const auto answer = uninstrumented([&] { return (copy.*method)(sizes...); });
  if (copy._M_next_resize != policy->_M_next_resize) *policy = copy;
  return answer;
}

size_t hash_bytes(const char *bytes, size_t len, size_t seed) {
  const OwnString copy(bytes, len);
  return uninstrumented([&] { return std::_Hash_bytes(copy.data(), len, seed); });
}

// ---- C's algorithms, which must call the twin of their comparison ----

using Compare = int (*)(const void *, const void *);

// Equal elements keep their order, as in the C library's.
void sort_elements(char *first, size_t count, size_t size, Compare compare) {
  OwnVector<const char *> order(count);
  for (size_t nth = 0; nth < count; ++nth) order[nth] = first + nth * size;
  std::sort(order.begin(), order.end(), [=](const char *left, const char *right) {
    return left < right ? compare(left, right) <= 0 : left > right && compare(right, left) > 0;
  });
  OwnVector<char> sorted(count * size);
  for (size_t nth = 0; nth < count; ++nth) std::memcpy(&sorted[nth * size], order[nth], size);
  if (!is_shared(first)) return void(std::copy(sorted.begin(), sorted.end(), first));
  // The section must learn where any local pointer in them has gone.
  uninstrumented([&] {
    for (size_t nth = 0; nth < count; ++nth) Block::current().before_move(first + nth * size, order[nth], size);
    Block::current().copy(first, sorted.data(), sorted.size(), Strays::maybe_unused);
  });
}

const char *search_elements(const void *key, const char *first, size_t count, size_t size, Compare compare) {
  for (size_t low = 0, high = count; low < high;) {
    const size_t middle = (low + high) / 2;
    const int order = compare(key, first + middle * size);
    if (order == 0) return first + middle * size;
    if (order < 0) high = middle;
    else low = middle + 1;
  }
  return nullptr;
}

// ---- Red-black trees. The header's parent is the root, and its children are the first and last nodes. ----

using Node = std::_Rb_tree_node_base;
constexpr auto red = std::_S_red, black = std::_S_black;

Node *&child(Node *node, bool right) { return right ? node->_M_right : node->_M_left; }
bool is_red(const Node *node) { return node && node->_M_color == red; }
bool is_right(const Node *node) { return node == node->_M_parent->_M_right; }
Node *&link_to(Node *node, Node &header) { return node->_M_parent == &header ? header._M_parent : child(node->_M_parent, is_right(node)); }

void adopt(Node *parent, bool right, Node *node) {
  child(parent, right) = node;
  if (node) node->_M_parent = parent;
}

// To the next node, or the one before.
template <bool right>
Node *step(Node *node) {
  const bool is_header = is_red(node) && node->_M_parent->_M_parent == node;
  if (is_header) return node->_M_right;
  if (Node *below = child(node, right)) {
    while (child(below, !right)) below = child(below, !right);
    return below;
  }
  while (node->_M_parent->_M_parent != node && is_right(node) == right) node = node->_M_parent;
  return node->_M_parent;
}

// Moves the node down to one side.
void rotate(Node *node, bool right, Node &header) {
  Node *const riser = child(node, !right);
  link_to(node, header) = riser;
  riser->_M_parent = node->_M_parent;
  adopt(node, !right, child(riser, right));
  adopt(riser, right, node);
}

void tree_insert(bool left, Node *node, Node *parent, Node &header) {
  *node = {red, parent, nullptr, nullptr};
  if (parent == &header) {
    header._M_parent = header._M_left = header._M_right = node;
  } else {
    child(parent, !left) = node;
    if (child(&header, !left) == parent) child(&header, !left) = node;
  }
  for (; parent != &header && is_red(parent); parent = node->_M_parent) {
    const bool side = is_right(parent);
    Node *const grandparent = parent->_M_parent, *const uncle = child(grandparent, !side);
    grandparent->_M_color = red;
    if (!is_red(uncle)) {
      if (is_right(node) != side) {
        rotate(parent, side, header);
        parent = node;
      }
      parent->_M_color = black;
      return rotate(grandparent, !side, header);
    }
    parent->_M_color = uncle->_M_color = black;
    node = grandparent;
  }
  if (parent == &header) node->_M_color = black;
}

// The paths through `low`, which may be null, have one black node too few.
void restore_black_height(Node *low, Node *parent, Node &header) {
  while (parent != &header && !is_red(low)) {
    const bool side = low == parent->_M_right;
    if (is_red(child(parent, !side))) {
      std::swap(child(parent, !side)->_M_color, parent->_M_color);
      rotate(parent, side, header);
    }
    Node *sibling = child(parent, !side);
    sibling->_M_color = red;
    if (is_red(sibling->_M_left) || is_red(sibling->_M_right)) {
      if (!is_red(child(sibling, !side))) {
        rotate(sibling, !side, header);
        sibling = sibling->_M_parent;
      }
      sibling->_M_color = parent->_M_color;
      parent->_M_color = child(sibling, !side)->_M_color = black;
      return rotate(parent, side, header);
    }
    low = parent;
    parent = low->_M_parent;
  }
  if (low) low->_M_color = black;
}

Node *tree_erase(Node *node, Node &header) {
  if (header._M_left == node) header._M_left = step<true>(node);
  if (header._M_right == node) header._M_right = step<false>(node);
  // A node with two children gives its place to the next one, which has at most one.
  Node *const spliced = node->_M_left && node->_M_right ? step<true>(node) : node;
  Node *const low = child(spliced, !spliced->_M_left);
  Node *parent = spliced->_M_parent;
  const bool was_red = is_red(spliced);
  link_to(spliced, header) = low;
  if (low) low->_M_parent = parent;
  if (spliced != node) {
    link_to(node, header) = spliced;
    *spliced = *node;
    for (const bool side : {false, true}) adopt(spliced, side, child(node, side));
    if (parent == node) parent = spliced;
  }
  if (!was_red) restore_black_height(low, parent, header);
  return node;
}

// ---- Lists ----

using Link = std::__detail::_List_node_base;

void tie(Link *first, Link *second) {
  first->_M_next = second;
  second->_M_prev = first;
}

void list_hook(Link *link, Link *before) {
  tie(before->_M_prev, link);
  tie(link, before);
}

void list_unhook(Link *link) { tie(link->_M_prev, link->_M_next); }

void list_transfer(Link *before, Link *first, Link *end) {
  if (before == end) return;
  Link *const last = end->_M_prev;
  tie(first->_M_prev, end);
  tie(before->_M_prev, first);
  tie(last, before);
}

void list_move(Link *from, Link *to) {
  if (from->_M_next != from) list_transfer(to, from->_M_next, from);
}

void list_swap(Link *one, Link *other) {
  Link aside{&aside, &aside};
  list_move(one, &aside);
  list_move(other, one);
  list_move(&aside, other);
}

void list_reverse(Link *head) {
  Link *link = head;
  do {
    std::swap(link->_M_next, link->_M_prev);
    link = link->_M_prev;
  } while (link != head);
}

}  // namespace

StandIns library_stand_ins() {
  return {
#include "../stand_ins/library.def"
  };
}

}  // namespace holdfast::plain
