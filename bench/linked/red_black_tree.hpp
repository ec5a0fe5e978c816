// An ordinary red-black tree with parent pointers. Only `new` says that it lives in the space.
#pragma once

#include <cstdint>
#include <holdfast/plain.hpp>

struct Node {
  std::uint64_t key, value;
  Node *parent;
  // Left, then right.
  Node *children[2];
  std::uint64_t is_red;
  std::uint64_t payload[2];
};

class RedBlackTree {
 public:
  Node *find(std::uint64_t key) const {
    Node *node = root_;
    while (node && node->key != key) node = node->children[key > node->key];
    return node;
  }

  // The node with this key, and whether it is new. A new one's value is 0.
  std::pair<Node *, bool> insert(std::uint64_t key) {
    Node *parent = nullptr, **link = &root_;
    while (*link) {
      parent = *link;
      if (parent->key == key) return {parent, false};
      link = &parent->children[key > parent->key];
    }
    Node *node = new (holdfast::plain::shared) Node{key, 0, parent, {}, true, {}};
    *link = node;
    mend_red_pair(node);
    return {node, true};
  }

  void erase(Node *node) {
    if (node->children[0] && node->children[1]) {
      Node *next = node->children[1];
      while (next->children[0]) next = next->children[0];
      node->key = next->key;
      node->value = next->value;
      node = next;
    }
    // A node with one child is black, and its child is red.
    Node *child = node->children[0] ? node->children[0] : node->children[1];
    if (child) child->is_red = false;
    else if (!node->is_red) make_up_for_black(node);
    replace(node, child);
    delete node;
  }

 private:
  static bool is_red(const Node *node) { return node && node->is_red; }
  static int side_of(const Node *node) { return node->parent->children[1] == node; }

  void replace(Node *old, Node *with) {
    (old->parent ? old->parent->children[side_of(old)] : root_) = with;
    if (with) with->parent = old->parent;
  }

  // Rotates so that `node` takes its parent's place.
  void lift(Node *node) {
    Node *parent = node->parent;
    const int side = side_of(node);
    Node *inner = node->children[!side];
    replace(parent, node);
    parent->children[side] = inner;
    if (inner) inner->parent = parent;
    node->children[!side] = parent;
    parent->parent = node;
  }

  // `node` is red, and its parent may be too.
  void mend_red_pair(Node *node) {
    while (is_red(node->parent)) {
      Node *parent = node->parent, *grandparent = parent->parent;
      Node *uncle = grandparent->children[!side_of(parent)];
      grandparent->is_red = true;
      if (!is_red(uncle)) {
        if (side_of(node) != side_of(parent)) {
          lift(node);
          parent = node;
        }
        parent->is_red = false;
        return lift(parent);
      }
      parent->is_red = false;
      uncle->is_red = false;
      node = grandparent;
    }
    if (!node->parent) node->is_red = false;
  }

  // The paths through `node` are about to be one black node short.
  void make_up_for_black(Node *node) {
    for (; node->parent && !node->is_red; node = node->parent) {
      Node *parent = node->parent;
      const int side = side_of(node);
      Node *sibling = parent->children[!side];
      if (sibling->is_red) {
        sibling->is_red = false;
        parent->is_red = true;
        lift(sibling);
        sibling = parent->children[!side];
      }
      Node *inner = sibling->children[side], *outer = sibling->children[!side];
      if (!is_red(inner) && !is_red(outer)) {
        sibling->is_red = true;
        continue;
      }
      if (!is_red(outer)) {
        lift(inner);
        outer = sibling;
        sibling = inner;
      }
      sibling->is_red = parent->is_red;
      parent->is_red = false;
      outer->is_red = false;
      return lift(sibling);
    }
    if (node->is_red) node->is_red = false;
  }

  Node *root_;
};
