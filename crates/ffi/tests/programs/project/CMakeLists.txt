# A project that knows Holdfast only as an installed package.
cmake_minimum_required(VERSION 3.16)
project(UsesHoldfast C CXX)
find_package(Holdfast 0.1 REQUIRED)
find_package(Threads REQUIRED)

add_executable(run ../c/run.c)
target_link_libraries(run Holdfast::holdfast Threads::Threads)

add_executable(queue ${QUEUE_EXAMPLE}/shared.cpp)
target_link_libraries(queue Holdfast::plain)
