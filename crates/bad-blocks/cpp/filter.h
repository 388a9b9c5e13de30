// A Bloom filter that is all but exact about which prefixes a table has keys of.

#pragma once

#include <cstddef>
#include <memory>

#include "rocksdb/filter_policy.h"

// Wraps `bloom`, for a column family whose keys all begin with a prefix of that length.
std::shared_ptr<const rocksdb::FilterPolicy> NewPrefixFilter(std::shared_ptr<const rocksdb::FilterPolicy> bloom,
                                                             size_t prefix_length);
