# Cheap puts

`tests/model/puts.cpp` shows that no round of a commit can go. So a put loses its first round trip, through nodes that the owner suggests, and puts share their messages. The figures are being measured.
