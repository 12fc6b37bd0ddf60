"""A name server on the loopback, which gives 198.51.100.1 for every name."""

import socket

server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("127.0.0.53", 53))
while True:
    query, caller = server.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    answer = bytes.fromhex("c00c 0001 0001 00000000 0004") + socket.inet_aton("198.51.100.1")
    server.sendto(query[:2] + bytes.fromhex("8180 0001 0001 0000 0000") + question + answer, caller)
