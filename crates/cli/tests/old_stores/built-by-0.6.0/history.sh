mkdir -p recipe/data
echo a > recipe/data/a; echo b > recipe/b; echo c > recipe/c
printf '%s\n' 'FROM scratch' 'WORKDIR /app' 'COPY data data' 'COPY b .' 'ADD c .' > recipe/Dockerfile
forklog build recipe --name old
