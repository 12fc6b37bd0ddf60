ARG IMAGE
FROM $IMAGE AS tools
RUN mkdir -p /out/bin && echo tool > /out/bin/tool && chown -R 7:8 /out && chmod 4755 /out/bin/tool \
 && ln /out/bin/tool /out/bin/again && ln -s tool /out/bin/link

FROM $IMAGE AS unused
RUN exit 1

FROM $IMAGE
WORKDIR /app
COPY . all
COPY main.py .
COPY main.py renamed.py
COPY main.py /tmp
COPY main.py run.sh deep/er/
COPY ["with space.txt", "spaced dir/"]
COPY *.py src/*/[a-c]?.c globbed/
COPY src merged
COPY more merged
COPY --chown=ann:1000 src /owned/
COPY --chown=12:34 --chmod=640 run.sh /work/
COPY --from=tools /out/ /usr/local/
COPY --from=0 /out/bin/tool /work/tool
RUN mkdir /real && ln -s /real /pointer && echo old > /work/first && ln /work/first /work/second
COPY main.py /pointer/
COPY run.sh /work/first
ADD plain.tar packed.tar.gz /unpacked/
ADD only.gz large main.py /added/
