ARG IMAGE
FROM $IMAGE AS source
FROM scratch
COPY --from=source /bin /bin
COPY run.sh /
RUN echo made > /made
CMD /run.sh "$HOME"
